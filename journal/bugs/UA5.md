# UA5: a late region was served while its keys were being made anew

**Found by** a model acting as a tester, on real processes.

**How it showed.** A giver died with regions on their way, and was given up. Their taker told the roll call that it lacked them, and a third store was ordered to make them anew, and paused.
The regions then arrived, the map saved them, and the taker confirmed writes. The third store's report, 512 versions ahead, wiped about half of those. If a region arrived after the new one, its taker kept an
outdated copy for good, which made its healthy regions' feeds expire after a later restore.

**Cause.** An answer to a roll call did not bind the store. A live giver names its leaving copy, which stops the recreation, but nobody speaks for one that has been given up.

**Fix.** `Take` lists the stores while it holds the lock that a roll call needs too, and saves nothing if the giver has been given up or is not listed. A recreation's roll call begins after the give-up, so
either `Take` sees that, or the roll call finds the region, also on disk after a restart. Nothing new is saved, and no rule of applying changed.
A region does not say which peer gave it. If one is lost, another must be shown to be the giver: by the map, or by the copy that it named in a roll call.

The same mistake was in recreations themselves. One whose order had ended, as by a reset, could wait for that lock while the store answered the next roll call, and be saved afterwards. `Take` now looks at its context under the lock.

**Cost.** One more round trip for each move, during which that store takes no other region. A late region that could have saved given-up keys is refused.

**Tests.** `TestNoRegionIsTakenFromAStoreThatWasGivenUp`, `TestKeysAreNotMadeAnewOnceTheOrderHasEnded`.

**Rejected on paper.** Having the map refuse other reports of keys whose recreation has been delivered: a reset ends the order and not the work, the taker would still keep an outdated copy, and every heartbeat would pay.

**What is left.** A node with no `Courier` has saved a region before it calls `Lead`, so the refusal is its own duty. A store that a restore has lost, and that starts only after the give-up, can be served until the new region is reported.
[UF1 to UF3](UF1-UF4.md) got round this rule. By reading, it also misses a recreation that has ended while its store's list of orders is cut.
