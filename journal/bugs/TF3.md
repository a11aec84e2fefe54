# TF3: a late heartbeat named the giver again, and hid the only copy

**Found by** a model acting as a tester of the rules of ownership.

**How it showed.** A giver was cut off from the leader during a move. After a reset its heartbeat was saved, and the dead taker was removed without `--give-up-keys`.

**Cause.** The reporter went on retrying reports of keys that had been released.

**Fix.** A region is sent only once every report of its keys has been answered. A move can take a round trip more, and one whose giver cannot reach the leader waits until it can.

**Test.** `TestARegionIsNotSentWhileItsReportsAreOnTheirWay`.

**What failed.** On paper: withdrawing the reports, since one that is in a socket's buffer arrives when the cut heals. An abandoned try of a report that has been answered can still arrive, but it must outlast the whole move and a reset.
