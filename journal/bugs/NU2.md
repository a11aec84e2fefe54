# NU2: a start that no store saw passes after a whole restore

**Found by** a model acting as a tester, on the fix of [RT2](RT2.md). **It is open.**

**How it shows.** Every store is down, timestamps jump, and a feed starts. The cluster is lost before any store returns, and is restored with all of them from a backup older than the jump. The subscriber comes back with its bare start once the new cluster has passed that, and misses the writes between. One that names its cluster is refused.

**Cause.** As in [RT1](RT1.md), nothing that survives has seen the jump. So take a second history with no jump, in which the new cluster gave the same number to a subscriber that stored it. The backup, the folders, the clock and the request are the same, and that subscriber must go on. Only the number's own form could tell them apart, or a feed server that has outlived the cluster, which nothing requires.

| Option | Outcome |
|---|---|
| Refuse bare timestamps after every restore | Built, as one line in `countWitnesses`. The case passes. But `TestAStoreThatIsGivenUpAfterAWholeRestoreRefusesNoTimestamp` fails, as would every program of v0.8.0 that stores its timestamps, after any restore and for good |
| [Give a restored cluster's timestamps a band of their own](../../experiments/sinks/upper-half.patch) | Built, with the check only in the Go client. The case passes, and so does the test that the first option fails. But one call may take a whole millisecond's, and the patch's own test shows half of those refused. So would be all that a cluster which v0.8.0 restored has given. It tells a first restore from the original, but not a second from the first. It is the likeliest cure: it needs a band for each restore, a record of when that began, and the check in feed servers and saves |
| Mark only the timestamps that follow a jump, by a high counter, and refuse those bare after a restore | Not built. It would cure this, and [GS6](GS6.md) if the mark lasted until the next backup. But a call may take a whole millisecond's, so marked ones are also given in earnest, and a clock's jump cannot be told from an idle cluster's first call. It does nothing for a lost cluster of v0.8.0 |
| Hand a jump to nobody else until a store has had it | `raise-floors` promises the next number at once, also to clusters with no store. And a store that was given a timestamp may not have saved it |

**Test.** `go run ./test/known NU2`.
