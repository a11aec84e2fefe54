# NF4: a group's sink that reached no feed server took parts

**Found by** a model acting as a tester, on the programs of 61b0db39. It is what [VF7](VF7.md)'s fix left.

**How it showed.** No marker came in a minute, though the healthy sink could have had both parts.

**Fix.** A sink joins a group only once it has reached the feed of one of its parts.

**Cost.** One more feed at the start. A worker still keeps its parts if it loses its feed servers later, since it cannot tell whether the others have lost them too.

**Test.** `TestASinkThatReachesNoFeedServerJoinsNoGroup`.
