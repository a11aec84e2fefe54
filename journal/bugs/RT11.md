# RT11: the advised command dropped `--keep-feeds`

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A refusal suggested a longer list of stores without the flag. Running it expired every feed.
- **Cause:** The message was built from the list alone.
- **Fix:** One function writes the command, with its flags. The word also holds until `--keep-feeds=false`.
- **Cost:** None.
- **Test:** `TestTheAdviceToNameMoreStoresKeepsTheFeeds`, which runs the advice.
