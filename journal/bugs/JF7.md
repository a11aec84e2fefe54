# JF7: questions filled a server's memory, and none could finish

**Found by** a model acting as a tester, with real servers.

**How it showed.** 400 subscribers with 64 prefixes and previous values stood still after one write, and the server refused all others.

**Cause.** A question opened a stream for every range, and kept each until all were answered. Every question had some of its streams, and waited for the rest.

**Fix.** A question goes only to the ranges that it asks about. By [the rule](../delivery/waiting-holds-nothing.md), its streams take nothing from subscribers, give way once they stand still, and are all closed when one is refused.

**Test.** `TestACrowdThatWaitsForAStoreHoldsUpNoSubscriberToOtherKeys` has subscribers whose questions touch all 64 ranges.

**The same elsewhere.** Contents of several prefixes also took memory for every range at once, and read one at a time. With `--memory 512MiB`, 70 such subscribers did not fit.
Each range is now asked for once the one before has ended (`TestACrowdThatWantsTheContentsOfManyRangesIsAdmittedWhole`).

**Cost.** Such contents take a round trip more for each range.
