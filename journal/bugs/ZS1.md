# ZS1: a leader behind a swamped link kept its regions

**Found by** a model acting as tester, before any release had the bug.

**How it shows.** A raftstore's inbound link is slower than its peers' writes. A quiet region that it leads takes no read or write, beside two sound peers.

**Cause.** Since the fix for [OW1](OW1.md), any byte keeps a link up, however old the beats are.

**Fix.** A leader resigns when its majority's last word has been over a second old for a second, and again every 10 s while that lasts. The link stays up, so the store still gains ground as a follower. Since [ZS12](ZS12.md), one that is late by its own work stays.

**Cost.** Writes stopped for about 7 s in the first case, and for 3 s with v0.6.0. If every peer hears the others that late, there is an election every 10 s.

**Test.** `TestALeaderThatHearsItsMajorityLateResigns`, in examples/raftstore.
