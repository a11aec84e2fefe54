# LF1: `cordon` believes a wrong report about a store that gives no counts

**Found by** reading the fix of [GC2](GC2.md).

**Cause.** Only a store's own counts, or a leader's word that it is refused, show that the map is wrong.

**Why it is open.** No store of v0.7.0 gives counts, and its manual promises such stores a cordon. Refusing would break every rolling reboot of them, the one that upgrades them included. Waiting for two or three heartbeats would cost each cordon 30 s, and show nothing about a store that never says `Refused`.

**Case.** `TestLF1_*`, whose control gives counts. The follower that is named in as many regions as it has is known only by reading.
