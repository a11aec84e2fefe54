# VF7: a sink that reached no feed server ended the healthy one

**Found by** a model acting as a tester, on the programs of cdbbc799.

**Cause.** It resumed the subscription before it subscribed. [YB9](YB9.md) had only stopped it from doing so twice.

**Fix.** It first opens and closes an unnamed feed of the range, and keeps the subscription alive meanwhile.

**Cost.** One more feed at the start. For a group's worker, see [NF4](NF4.md).

**Test.** `TestASinkThatReachesNoFeedServerTakesNothingOver`.
