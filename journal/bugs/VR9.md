# VR9: status never named a raftstore whose regions the map refused

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** After a wrong report, status said only that a feed was behind.
- **Cause:** Only `storenode` set `Standing.Refused`.
- **Fix:** raftstore sets it, and logs the keys, once it still leads a refused region and a heartbeat has not got in either. Counting two refusals would have blamed a leader that had just been deposed.
- **Cost:** It takes up to 30 s to show.
- **Test:** `TestAStoreSaysWhenTheMapKeepsRefusingARegionThatItLeads`, in examples/raftstore.
