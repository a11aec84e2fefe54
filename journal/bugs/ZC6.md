# ZC6. A split of under 256 KiB was sent again for good

- **Found by** a model acting as tester, with real processes.
- **How it showed.** One of 241 KB over 20 KB a second was never saved.
- **Cause.** The fix of [YB5](YB5.md) gave more time only to longer requests.
- **Fix.** It covers any of over 16 KiB, once a try has lasted a second. A limit of what it needs at 16 KiB a second was too short, since the link still carries the abandoned copies.
- **Cost.** After such a try, the next leaves a silent gateway later. That split takes 73 s, of which the last try needs 12.
- **Test.** `TestALongRequestGetsTwiceTheTimeAfterATryThatUsedItUp`.
