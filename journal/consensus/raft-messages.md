# Fewer messages between replicas

## The problem

In profiles of `rated` at 5e95b76, about 0.6 of a follower's 2.3 cores went to Raft's messages, syncs and the wake-ups
that they cause. A socket write costs 10 to 14 µs on that machine, so I counted them. The work is `rated` with half its
stores and routers and no feeds, for 8 s, one run each, on a machine whose load average was 17 to 58. Most runs were void, and
a busier machine makes fewer entries, so only the large differences stand. Figures are for one second.

| Step | Entries | Leader: empty appends | Heartbeats | Socket writes | Follower: socket writes | Syncs | Jobs applied | MiB allocated: leader, follower |
|---|---|---|---|---|---|---|---|---|
| Before | 3,970 | 11,850 | 3,700 | 12,930 | 3,900 | 1,890 | 3,970 | 24, 22 |
| Reads in one round trip | 3,550 | 7,260 | 160 | 8,380 | 2,450 | 1,640 | 3,540 | 20, 17 |
| And commits told late | 3,420 | 540 | 160 | 6,210 | 2,300 | 1,490 | 1,710 | 19, 13 |
| That, with a pipeline of 2 | 1,350 | 400 | 160 | 3,380 | 1,650 | 870 | 1,050 | 10, 10 |
| With a pipeline of 1 | 670 | 300 | 160 | 2,410 | 1,330 | 590 | 670 | 7, 8 |
| With entries 1 ms apart | 760 | 700 | 160 | 2,970 | 1,540 | 710 | 690 | 8, 8 |
| 1 ms apart, or sooner once the last has committed | 900 | 520 | 160 | 3,000 | 1,510 | 760 | 770 | 8, 9 |

## Reads in one round trip

The library answers each ReadIndex request after a heartbeat to every member: two round trips and six messages among three
replicas, and each answered heartbeat could draw an empty append too. The round proves that a majority were still in
the leader's term after the read began, so that no later leader can have committed anything before it.

The request is such proof for its sender. It now carries the follower's term, read after the reads that it covers began. If the
leader is in that term, has committed an entry in it, and is with the sender a majority of the voters, it answers at once. No clock is involved.

- **Membership.** The majority is of the leader's voters as the library has them, so the two count exactly as their answers to a
  heartbeat would. A learner never counts. Two of four or five do not suffice.
- **Old disks.** A replica takes reads only once it has [recovered](recovery.md), when its term is at least any that it ever held.
- **Transfers.** A successor needs the vote of the leader or the asker, and whichever gives it leaves the term first.
- **Mixed versions.** The term is the message's own field. An older leader sees its own term there and holds a round, and an older
  follower sends none and gets one. I had planned to put it in the request's context, which would have changed that format.

Other requests wait for a round, which now leaves out the learners. Those that arrive during a round share the next, which
adds up to one round trip. On a slow network the next begins at the following tick instead. They cannot share the one under way,
since its answers may be older than they are.

Both mistakes, two of five and joining a round, are planted in `test/planted/`. Seeds 0 to 9,999 pass.

### A test that passed by its seeds

`TestANetworkThatKeepsStoppingStopsCausingElections` then failed one seed. Over more seeds it failed 4 of 600 before the change and 5 of 300 after.
A leader learns that an outage was the network's from a late answer to its heartbeats, and the test's network released all that it had
held in random order, so a pre-vote could overtake twenty heartbeats on one link. TCP cannot do that. The test's links now
keep their order, its limits are the same, and 400 seeds pass. I first took late ReadIndex requests as that evidence too: leaders that had been cut off
then raised their timeouts, and the next frozen one was replaced in 2 s.

## Commits told late

The library sends each follower an empty append whenever the commit index advances. The leader now holds the last of those. The next
entry's append replaces it; any other message to that follower, such as the answer to a read, takes it along in the same write; and a tick sends it.
So no read waits for it, older followers need no change, and a watch on a follower hears of a lone write up to 10 ms later.
Dropping them, and letting the follower commit from a read's answer, would have made older followers' reads wait for a heartbeat.

## Fewer entries

An entry costs every replica about the same whatever its size, and a pipeline of four made one for every 50 heartbeats.

| Option | `BenchmarkCommit`, three runs: cores | p50 ms | Verdict |
|---|---|---|---|
| A pipeline of 4 | 2.2, 1.6, 2.4 | 1.2, 1.5, 1.0 | |
| Of 2 | 2.0, 1.6, 2.3 | 1.4, 1.6, 1.1 | Saves little |
| Of 1 | 1.7, 1.5, 1.1 | 1.3, 1.3, 2.1 | On a slow network a report waits for a whole commit before its own |
| Entries 1 ms apart | 1.3, 1.4, 1.3 | 1.7, 1.6, 1.6 | Cheapest, but a lone client that waits for each answer gets 1,000 a second |
| 1 ms apart, or sooner once the last has committed (shipped) | 1.7, 1.7, 1.1 | 1.5, 1.3, 1.8 | A pipeline of 1 on a fast network, and of 4 on a slow one. It adds at most 1 ms |

Entries of 32 KiB or more are not spaced. On the work above, alternately, at a load average of about 20 (a star marks a void run):

| | Entries | Leader's socket writes | Follower's syncs | Heartbeat p50 / p99 | Lookup p50 / p99 | Replicas' cores | Stores' cores |
|---|---|---|---|---|---|---|---|
| Before | 3,680\*, 4,120 | 6,750, 7,740 | 1,740, 2,010 | 6.8 / 14.3, 5.8 / 11.6 | 1.9 / 7.1, 1.7 / 5.3 | 6.4, 7.3 | 7.1, 8.3 |
| Shipped | 1,200\*, 1,300 | 3,890, 4,160 | 1,170, 1,290 | 5.9 / 12.1, 5.6 / 10.2 | 1.8 / 7.6, 1.7 / 4.7 | 6.6, 7.0 | 7.7, 8.6 |

The waits are no worse. **These runs show no saving in the replicas' cores**, which vary more from run to run than between the rows. The stores
worked harder too, so the leader may have spent the saving on a quicker pace; I did not record it. The aim of half the cores is missed.

A separate machine, with feeds, could not tell a pipeline of 4 from one of 2: 6.6, 5.7 and 6.5 cores against 6.0, 5.4 and 6.9, with a heartbeat
p99 of 17.8, 19.3 and 22.4 ms against 16.4, 24.1 and 10.4. Its host was busy, and all but the last run were void.

## One entry of 16 MiB

A split into 511 pieces with 16 KiB keys is one entry, and reports behind it wait until it commits. `BenchmarkLongestEntry` times
that for three replicas in one process. Its profile, for one replica and one entry:

| Step | ms |
|---|---|
| The library copies the proposal | about 10 |
| Encoding, for each follower at once | 11 |
| The follower's frame buffer grows and is filled | 20 |
| Decoding copies it | 16 |
| Copying it into the log's buffer (now removed) | 16 |
| Writing and syncing (`dd` alone, overwriting) | 15 to 20 |

Each copy is slow because its memory is fresh. Without the log's copy the median of 15 commits was 53 ms, against 100 and 106
in two runs before, on a busy machine, so some of that gain is noise. **The target of 20 ms is missed.** The sync alone nearly takes it, so removing
the other copies, with a hand-written codec for Raft's messages, would not reach it. That needs the split to travel in several
entries with others between them, which was not built.

## Not changed

- **Writing to the socket or the log on the goroutine that has the message** would save a wake-up each. But a frozen peer would then block the log's
  writer, and a slow sync the reading of heartbeats and read answers. Not tried.
- **The size index** takes 0.13 core, three quarters of it in `resize`, which waits for memory that it already prefetches.
- **A snapshot** takes 1.5 s of a core, for 2 million regions.
