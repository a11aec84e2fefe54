# A holder and a standby for each key, and what wedged

Figures are single runs on a 32-core machine shared with other work, unless stated. The simulator voided many for its own lateness.

## The problem

A server built a frontier of every region that its subscribers covered, so N servers did N times the attaching. Warm keys hid
that up to 2.5 million regions; at 2.6 million the first wide subscriber waited 5 s. The design that lost is commit 5e95b76
([feed-shards.md](feed-shards.md)).

| | Demand and warm keys | Holder and standby (ships) |
|---|---|---|
| `first-wide-subscriber`, 2.6 million regions, lag p99 | 5 s; 1.2 s on quiet cores | 197 ms with two servers, 157 with four |
| Regions in each of four servers' frontiers, under subscribers to every key | All | Half |
| A server killed: lag p99 in that second | 170, 151 ms | 190 ms |
| Frozen | 1,065, 1,122 ms | 1,229 ms, and 180 from 2 s after |
| Changes that each of eight servers captures, with narrow subscribers | An eighth | A quarter |
| Lines in `internal/feed` | 8,305 | About 9,100 |

**It did not make the code smaller.** Demand and warm keys were 300 lines, and imports and the handover are 600. The only large
thing left to delete is the relays, which halve the stores' CPU.

## How to import

A subscriber's resolved timestamp must depend on its own range alone, and its server no longer has a frontier of those keys.
Only the last of these was built.

| Option | Why not |
|---|---|
| One subscription for each shard | An open write anywhere in it would hold every subscriber |
| The same, with the holder's lagging ranges beside it | A dead store has thousands, and a bounded list covers healthy keys |
| Disjoint pieces, cut at every subscriber's ends | Each narrow subscriber that comes or goes would restart a wide one's piece |
| One for each distinct range and shard, with repeats filtered out | Ships. It is the public protocol, so a server of the last release can be a holder |

Overlapping imports cost traffic. A new one must also start no later than the others of its keys stand, or it could
put a key's changes in the log out of order. So under a long hold it replays its own range from the hold.

Imports go by the last layout in which every holder had caught up, and old servers let go three seconds after that.
So no key needs two sources at once, and a subscriber that arrives in a handover waits for no attach.

A server that no peer supplies captures the shard itself. At first any refusal counted towards that, and servers that started
together captured keys a third time. One that is still attaching now says so, and is waited for.

**A cost that remains:** keys that change hands while their subscriber's resolved timestamp is held beyond the new holder's
log are read as history, which waits for the hold. Until then that subscriber gets no changes.

## What wedged

Each has a test that fails on 5e95b76.

| Event | Cure |
|---|---|
| Cut off from the replicas | Stores that tick while refreshes fail show that it is alone. It then sends away only those who get no further, so servers that are all cut off still serve the rest |
| A store's new process | One list of addresses, and each connection ends with its entry |
| Slow readers of large values | The session stays in front of a value until its last part is sent, so eviction costs memory and no progress. A gRPC message goes in parts too ([SU1](../bugs/SU1-CA9-SU6.md)) |
| Memory full of subscribers who need reads | A read's memory is set aside at admission |
| Eight slow reads | 32, as a store allows |
| Consumers that return together | A shared window begins 8 s early, not 1 |

**The rule "whoever gets no further goes elsewhere, whatever the cause" was not built in full.** A client cannot tell its server's
trouble from an open transaction or slow history, and a move repeats everything since the last resolved timestamp. So the server decides,
by whether it has lost touch. `TestWhoeverIsAdmittedFinishes` is the seeded model of the other half; 300 seeds passed.

## What a server's CPU went to

The guess was writes to subscribers, and they were a fifth. Waking threads was a third: with one thread, two servers on `rated`
took 1.1 cores, against 1.9 with eight. Scans of moved regions through a relay's gRPC were most of the rest.

Half the clients of each workload, without reads or heartbeats; feed servers' cores in all:

| | `rated` | `fanout` | `firehose` |
|---|---|---|---|
| 5e95b76 | 2.1, 2.4 | 3.9 on a full machine | 4.2 |
| Rounds begin at multiples of 5 ms, scans go straight to stores, blocks keep their keys' first bytes | 1.9, 2.0 | | 3.3 |
| Five moments a period, relays every 10 ms, and imports | 1.6 | 3.3, 3.4 | 3.4 |
| One goroutine does all of a moment's rounds (`experiments/feedcost/shared-rounds.patch`) | 1.6 | 3.1 | |
| Not that, but one beat of 15 ms (ships) | 1.6 | 2.9 | 3.2 |
| The same on four threads | | 2.6 | |

Shared rounds spread the messages out, and the subscribers' processes then spent 0.5 cores more on waking: more than was saved.
The patch is against the code just before the beat. Four threads would halve what a busy server can do, so the default stays.
The beat and the batched reading of the retention point added about 10 ms of lag.

Pooling the client's buffers, with one budget, took 100 subscriptions that read fast and then stalled from 449 MiB to under 128.

## Still missed

- **8bd4cbb's cores**, and so half of them. With half the clients of each whole workload, three runs on a machine of their own:
  `rated` 1.5 against 1.5, `fanout` 2.9 to 3.1 against 2.7, and `firehose` 3.0 (one run) against 2.8. All were void.
- **Twenty million regions were not measured.** Neither that map nor one of 10 million loaded in the time allowed. With 5 million
  on four servers (`bench/feeds/five-million.json`) the first subscribers' lag p99 was 154 ms. Two servers peaked at 0.5 GiB and two at 0.9,
  probably because those came first and were given every key for a moment. At 20 million that could pass the limit.
- **A resolved lag p99 of 150 ms.** A tick of 100 ms and a round of 75 leave no room, and shortening either costs cores.
- **`takeover`:** 11.8, 10.4 and 10.1 s against 8, on a quiet machine, all void. With two servers both still capture every key.
  The frontier was not split into parallel parts. Of its 6 s of serial work, 2.4 is finding where offered ranges stand,
  which only reads, and could be done for many stores at once.
