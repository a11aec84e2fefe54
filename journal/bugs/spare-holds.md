# A full store never got back the room of holds that had moved

- **Found by:** A model acting as tester, from reading. A unit test then showed it; it was not tried on the real programs.
- **How it showed:** While a store's open writes filled their share of a feed server, each region that left it with holds used up more of its last 32 KiB. Its other keys then stood still at their next write.
- **Cause:** Only an Unhold gave room back, and holds that leave get none.
- **Fix:** At each count, the room that a full store has used is at most what its holds have grown by since they were least. To give it back on Leave was turned down: those holds stay in memory until another store has the keys.
- **Cost:** Holds that arrive during a count may go uncharged, which can double the 32 KiB.
- **Test:** `TestAFullStoreGetsBackTheRoomOfHoldsThatLeftWithARegion`.
