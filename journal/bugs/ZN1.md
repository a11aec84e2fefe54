# ZN1: wide feeds stand still while a zone is frozen

**Found by** running `zone` under TLS on 38 machines, with eight feed servers and 3,000 subscribers to every key. The leader, a gateway, a feed server and a third of the stores freeze for 30 s.

**How it showed.** The lag's p99 rose by a second each second until after the thaw, to 34 and 40 s, though the takeovers end within about 7 s. There were 14 and 37 million repeats. No change was lost.

**Reproduced** on 32 cores with all 3,000 subscribers and no readers of the map: 26.7 s of lag, and 13 million repeats. The simulator's report now says who stood still and on what, and `experiments/takeover/stalls` prints that for every moment.
It had not shown with 100 subscribers, since those leave the cores free.

## Causes

No wait for a frozen peer was without a bound. The standstill is a chain, and each link is short while round trips are short and cores free.

| Seconds after the freeze | What happened | Now |
|---|---|---|
| 3 to 17 | The lost server's two neighbours each start a shard in the middle of the takeover. One of them is also the only server left with the lost shard, so every wide feed waits for it | Less work, below. The double load stays |
| 14 to 18 | Servers catch up seconds apart. Subscribers race them, and move to whichever is first, each with a repeat of all that is unresolved. At the thaw, 2,361 of 3,000 had moved | A server that has lost is given as long as the move would repeat, up to 8 s |
| 16 to 26 | Those who moved needed two seconds of a new shard's history. That read took every region that had moved or been taken over by itself, one after another, until it had made a round trip for each store | A moved region is taken from its former store's answer. A read begins afresh once its misses have taken four times as long as the rest |

The last link is the likely reason for the fleet's 40 s: 600 trips of 50 to 100 ms. That is arithmetic. It also feeds itself, since more regions move during each trip. On a calm machine with no fault, 212 misses took half of a read of 500,000 regions.

Counters in the second run showed two wastes.

- **Nine scans in ten went through a relay,** at three times the cost. One handshake of over 0.5 s began a minute's detour for all stores, and the first cold connection after it began the next. A detour now ends once its store answers directly.
- **Every server worked through all 660,000 offers,** and as many leaves at the thaw. Three quarters were of keys that it did not capture, and queued for the lock of one part of its frontier. They are now passed over.

A fleet then showed a third. When lookups waited over a second at a starved replica, the store's answer was thrown away and read again, 2,266 times. It is now kept.

| In simulated time | Before | After |
|---|---|---|
| Trips for 600 regions that move during a read (`TestRegionsThatMoveAfterTheirStoreHasAnsweredCostNoTrip`) | 111 | 0 |
| Trips for a read that waited for 100 stores (`TestStoresThatWereAwayAsAReadBeganCostNoTripEach`) | 176 | 8 or 9 |
| A feed moves though its server is 3 s later than another, after 7 s (`TestAFeedWithABacklogWaitsForAServerThatIsOnlyALittleLater`) | Yes | No |

## Results

`experiments/takeover/zone` on 32 cores, under TLS, with seed 3101 and a third of the heartbeats. These are single void runs. The machine was full: each feed server had 0.6 cores beyond its subscribers, and waited for more.

| Build | Last takeover, s | Worst lag, s | Repeats, millions | Stolen core-seconds |
|---|---|---|---|---|
| Before | 7.5 | 26.7 | 13.2 | 40 |
| With the reads of history and the wait before a move | 9.1 | 25.7 | 4.0 | 51 |

In the second no subscriber read history, but the neighbours took until 20 s after the freeze to attach.

**On 38 machines, with all the changes** (ff417eab, one void run, with up to 58% stolen), the standstill was gone. The worst window's lag was 12.9 s against 31 and 36, with 4.6 million repeats and 650 reconnects. The last takeover came at 6.0 s.
Nine seconds after the freeze every server was still attaching, also one with idle cores, which is [TH1](TH1.md). At 12 s only one of the lost server's neighbours was, and all subscribers waited for it. None read history.
Two earlier runs on that fleet gave no report, for the reason below.

## What is left

**A crowd whose own machine is full can keep itself behind.** On a fleet one machine with 750 subscribers stopped answering after the freeze, and its handshakes timed out everywhere. Each subscriber that loses its server gets all that is unresolved again.
With 200 subscribers behind a link of 45 Mbit/s and a queue of 60 KB, which the load fills by over half, a frozen server and a takeover brought 750 to 1,100 reconnects.

| Lag p99 in the last second; drain, in s. On a busy machine, side by side | Unseeded | Seed 1 | Seed 2 |
|---|---|---|---|
| As it ships | 4.6; 2.3 | 3.0; 1.3 | 8.1; 2.9 |
| [Up to four times the patience while no server is heard](../../experiments/takeover/patience-when-deaf.patch) | 18; 15 | 26; 19 | 27; 14 |

**So patience was a wrong guess,** at least where packets are lost. Probably a new connection is the quickest way out of TCP's doubled timeouts. It was not tried where cores are short. A cure would have to spare the repeats, and a stream can resume only from a resolved timestamp.

Those runs hung too, since each part of a takeover's news waited for that machine in the coordinator's rounds. Workers without routers now take no part in those.

**No case.** On one core with up to 500,000 regions and 600 subscribers, a busy machine slowed the simulated takeovers more than the feeds, so the check passed. TH1's case covers the slow attaching.

**The thaw.** Feeds lagged by 8 s after it in both runs. A simulated store that returns releases its lost regions before it ticks, which took 7 s on the full machine, and regions are moved to it meanwhile. That is probably the simulator's, and was not shown.

## On 32 machines, after JL1, JV1b and JV2

One void run of `zone`, with six feed servers and both takeovers over at 6.0 s. The lag's p99 peaked at 7.3 s after the freeze, and at 6.9 after the kill. So for nearly all subscribers the standstill now ends about a second after the takeover.

The worst lag was still 15.4 s. Long after capture had caught up, up to 327 subscribers at a time kept losing their connections, to all servers alike. One machine of subscribers had 52% of its time stolen, so this is probably the crowd that keeps itself behind. All who lagged or reconnected were on that machine, whose status calls timed out too. A shortage of cores alone gave no reconnect. Nothing was changed for it.
