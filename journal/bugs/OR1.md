# OR1: subscribers were not current 30 s after a storm, though every feed server was (open)

**Found by** the [outside checker](../checking/outside-record-v8.md#late-in-the-release), with `-shards -held -stripe 1 -for 120s` on three shared cores. Nothing was lost or wrong.

| Commit | Seed | Result |
|---|---|---|
| 15c44181 | 6 | A newcomer that asked for the contents had no resolved timestamp from one server in 30 s |
| 483956db | 6 | Held. The slowest newcomer took 6.8 s, and the usual one about 1 s |
| 483956db | 7 | Three subscribers of one server were "reading the stores' history" of the same keys, all at one timestamp that was 62 s old |
| 7ac47e74, as a control | 7 | Held. Its checks took 37 and 29 s in all, and its slowest newcomer 12 s |
| 0363e571, on four shared cores | 7 | Held, and was calm after 7 to 17 s. That commit ends another cause of slow recovery, in attaching |
| aed4446b, on four cores of its own | 7 | Held. It was calm after 16, 9 and 31 s |

**One cause.** A read of the past looks up the stores of up to 4,096 regions at once, and reads by itself any stretch that its answers then lack. That is meant for a region that has moved.
But if a store was away at that moment, as after a kill, every one of its regions was such a stretch, long after it was back. Each cost a trip to the store and one to the replicas, one after another: 30 to 60 ms on starved cores.
Readers that ask the same question share a read, which is why three stood at one timestamp.

It was found by having each read log its steps. Goroutine dumps had shown only reads that waited for the replicas, and the first guesses, that pages were evicted or scans given up before their readers came, were wrong.

**Fix.** A fetch ends once it has had more misses than it has stores, and the next one looks them up anew. So beginning again never costs more scans than the misses did.

| Seeds 6 and 7, on three cores each | Reads | Stretches read alone | The most in one read | Longest read |
|---|---|---|---|---|
| Before | 3,080 | 3,142 | 235 | 14.5 s, of which 13.3 in misses |
| After | 2,720 | 856 | 26 | 9.5 s, during a storm |

In `TestAStoreThatWasAwayAsAReadBeganCostsNoTripForEachRegion` a read took 941 trips, and now takes under 30. None of the four runs before the fix missed the limit, so that this caused the two that did is an inference.
Storms still take up to 25 s to calm in this mode, since its stores keep transactions open for that long.

**What is left.** The symptom [came back](../checking/outside-record-v8.md#the-end-of-the-release) in two modes when four runs shared crowded cores, and in both runs of `-big`. Nothing was lost. Those two made about a quarter of their usual commits,
and one took 22 s to calm before any fault. Their seeds and programs held with half as many runs at once. So this is taken for overload, but those reads were not traced.

**A second cause,** traced in `-big`: [the first window of history spanned the whole backlog](../delivery/feed-history.md#the-first-window), so a sink that was restarted every few seconds never saved a checkpoint.
With that mended the sinks gain a minute in 30 s, where three of four had gained 0 to 15 s, and one 64. `-big` still missed on busy cores, where the checker's own webhook is the limit, and about half of what came were repeats.
A window is never cut while the stores give it under eight times as fast as it was written. That may be why one checkpoint still stood for 55 s.
One long wait for a store that was away was enough to make them seem so slow, in every life of such a sink. So a first window that has given 16 MiB is now cut to an eighth, whatever the pace (`TestSoDoesOneThatFirstWaitsLongForAStoreInEachLife`).
If the stores really are that slow to visit, the windows double back, which costs three more passes. Leaving the longest wait out of the pace was not built: a large map's cost can be one long wait too.
What is left is overload, of which [KF31](KF31.md) has the case.

**Capture can be what is behind.** `-shards -held -stripe 1 -splits -for 70s -seed 1431` missed at 7b21d5d0, on 16 cores shared by 250 runnable threads. Nothing was lost or wrong.
Thirty seconds after the storm, all six servers had keys that were 35 to 62 s behind: with no store yet, in transit, or held by a transaction. It was one run, and was not traced or repeated.
