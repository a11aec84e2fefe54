# KN6: a late store was let in beside an old replica that did not identify itself

**Found by** a model that read the project's records.

**How it showed.** A restored cluster had opened. An old replica with other certificates came back, and a store that had been left out registered, though both clusters could then confirm its writes.

**Cause.** The leader passed over a server that it could not identify, since an open cluster could not be told that it is unrelated, and so the refusal would have had no way out.

**Fix.** From version 9 an open cluster takes that word, from `quarry survey --unrelated ADDRESS`. The store is refused until then, with that command.

**Test.** `TestALateStoreIsKeptOutBesideAStrangerUntilTheOperatorsWord`.

**Cost.** One more command, if something else has come to listen at an old replica's address before the last store has come.
