# OR1: subscribers were not current 30 s after a storm, though every feed server was (open)

**Found by** the [outside checker](../outside-record-v8.md#late-in-the-release), with `-shards -held -stripe 1 -for 120s` on three shared cores. Nothing was lost or wrong.

| Commit | Seed | Result |
|---|---|---|
| 15c44181 | 6 | A newcomer that asked for the contents had no resolved timestamp from one server in 30 s |
| 483956db | 6 | Held. The slowest newcomer took 6.8 s, and the usual one about 1 s |
| 483956db | 7 | Three subscribers of one server were "reading the stores' history" of the same keys, all at one timestamp that was 62 s old |
| 7ac47e74, as a control | 7 | Held. Its checks took 37 and 29 s in all, and its slowest newcomer 12 s |
| 0363e571, on four shared cores | 7 | Held, and was calm after 7 to 17 s. That commit ends another cause of slow recovery, in attaching |
| aed4446b, on four cores of its own | 7 | Held. It was calm after 16, 9 and 31 s |

**Cause.** Not traced. The control was slow too, so this may be [KF31](KF31.md): history that is read slowly on too few cores. But three subscribers at the very same timestamp also fit a read that does not end, and one control run cannot rule out a fault that is newer than it.

**Next.** Run seed 7 on eight idle cores, and if it stands still, take the feed server's goroutines. There is no case.
