# Subscribers yield to a queue, and the relay does not

## The problem

Subscribers that filled a server's link delayed narrow ones by 1 to 2 s ([KF29](../bugs/KF29.md)). [Pacing them](full-link.md) mended that under `tc`, but it had to decide that the link was full, and twice decided so wrongly on a fleet.

## The rule

No rate is guessed, and no connection knows of another.

- While a subscriber's round trips are 10 ms over their shortest, it may have under way what was acknowledged in the last 30 ms and round trip, and 8 KiB and two packets more.
  All of them together then keep a queue of 30 ms, and 11 KB for each. One that is sent little never waits, and none gets less than 11 KB in a round trip.
- A socket holds 32 KiB unsent, where it held 256, or megabytes for gRPC. What it holds cannot be taken back once the queue shows.
- The relay's sockets use Reno, which slows down only for losses.

This replaces the rests of those who catch up, and with them the server's answer to probes that its link is full. Consumers over HTTP are not covered.

## What was tried

These are the narrow subscribers' p99 of delivery in ms, with [`full-link.sh`](../../experiments/waits/full-link.sh). Nearly all were void, with two or three runs sharing eight cores. The system's congestion control is BBR unless it is named.

| Step | Delivery | What the sockets showed |
|---|---|---|
| Before | 1,278 | |
| A window from the bytes in flight and the smoothed round trip | 967; 1,065 | The queue fell from 160 ms to 33. But BBR kept 43 packets of the relay's in flight, and 1.1 MB waited behind them |
| And the relay on CUBIC | 138. With subscribers on Reno, 268 | |
| That with a target of 20 ms, on Reno: 256 KiB unsent; 16 KiB | 92 to 377; 89 to 274 | The worst waits were in the first half second, as all began at once |
| That with 30 ms and 32 KiB | 211. On Reno 235, and with gRPC 279 | In a model the window grew without bound until the round trip caught up, so it was replaced |
| A window from the bytes acknowledged, but none while nothing is in flight | 244; 631 | A connection that had waited found nothing in flight, and wrote 128 KiB |
| Without that exception | 270; 154. On Reno 741; 922 | CUBIC left its slow start because of the others' queue, and held the relay at 53 packets |
| **And the relay on Reno** | 152; 153. On Reno 210; 168 | |

A connection that was reset while it waited went on waiting for good, and kept its subscribers' memory: its socket still counted the bytes as unacknowledged. Only a socket with packets in flight now waits.

| Not built | Why |
|---|---|
| `SO_SNDBUF` as the window | The kernel fills 64 KiB at a time whatever it is, and stops tuning that socket |
| One window for the whole server | A fixed one holds a distant subscriber to a trickle, and any other needs the link's rate |
| Fair queueing | It is the operator's to set, and this kernel has none |

## Results

On eight quiet cores, in turn with v0.7.0's servers, on seeds 8811 to 8813. None was void, and each had at most 0.21 core-seconds stolen.

| | v0.7.0 | Now |
|---|---|---|
| Narrow subscribers' delivery p99, ms | 1,516; 2,392; 1,614 | **148; 245; 90** |
| Their resolved lag, ms | 1,647; 2,408; 1,892 | 259; 352; 209 |
| Wide subscribers' delivery p99, s | 24; 22; 21 | 19; 19; 23 |

Other cases, all void and three at a time:

| | Narrow subscribers' delivery p99, ms |
|---|---|
| The wide ones come five a second, and so never see the link empty | 110. On Reno 123 |
| The wide ones use gRPC | 158; **272; 309; 430; 510; 733** |
| There are 120 of them | **651; 672; 758** |
| The link's queue holds 100 KB, so that it drops packets instead | **1,139; 1,188; 1,794** |

The last is beyond a rule that goes by delay. The other two were not traced to the end: the link's queue of 2 MB overflows as they all begin, and in one trace the relay had lost a packet.

**It costs an empty link nothing that three runs show.** At 500,000 writes a second on 16 cores, the servers took 5.1, 5.2 and 5.3 cores against 5.3, 5.2 and 5.1 before, and the worst lag was 154, 172 and 228 ms against 146, 173 and 161.

**It was not tried with jitter on one machine,** since the kernel has no `netem`. In `TestJitterOnAnEmptyLinkHoldsNobodyBackForLong`, a model, 40 MB/s keeps nine tenths of its rate with delays of 12 ms and the odd 60.
A path whose round trips stay over 30 ms above their shortest does hold a heavy subscriber back, whatever the cause.

## On a fleet

These are single runs of ff417eab, with no control. All were void, and hosts stole up to 65% of a machine.
`rated-ticked` delivered in 72 ms at the median and 350 in its worst window, in which run heartbeats had 819. `zone` had a median of 71. So nothing like the pacing's misfire showed.

**Whether it costs heavy subscribers throughput there is not known.** In `ingest` those to every key were 38 s behind, but on a server that lost half of its time to its host.
