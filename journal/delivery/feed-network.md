# Feeds on a full network

## The problem

On 600 store machines ([fleet.md](../measuring/fleet.md), run 26) one window had a delivery p99 of 1.5 s, and subscribers
reconnected 63 times, while heartbeats and lookups were fine. No feed server's log or packet counts were kept. The
reports rule out much:

| Suspect | Against it |
|---|---|
| The replicas, the stores or the load machines stalled | In that window no heartbeat took over 70 ms, and lookup p99 was 14 ms |
| Ticks were late | That raises lag alone. Lag was delivery plus 30 to 160 ms in every window |
| The relay lost its upstream, or began to capture | That repeats about 100 changes to each of 1,500 subscribers. There were 12,799 repeats in all, and the relay's memory peaked at 128 MiB against the capture's 538 |
| A feed server stopped for 2.5 s | All its 1,500 subscribers would have reconnected. Seven runs had from 4 to 230 |

So single connections fell silent while their neighbours did not. TCP does that when it loses one
packet several times over: it tries again after 0.2, 0.6, 1.4 and 3.0 s, and a subscriber gives up at 2.5.

Each server sent 20,000 packets a second, one for each subscriber every 75 ms. A connection with one
packet under way has no window to shrink. If the link carries fewer, the only thing that lowers the load
is that the unlucky connections wait out their timeouts.

## Reproducing it

`internal/feed/server/testdata/squeeze.sh` sends one such server's packets, for 6 s of a 10 s run,
through a link that carries a set number a second. A link a fifth too small gave the fleet's picture
at the first try: delivery p99 2.0 s, lag 2.1 s, 109 reconnects and 9,549 repeats. **That this is what
happened on the fleet is inferred from the likeness.** A [smaller fleet](../measuring/fleet.md#a-second-visit) then had no reconnects, but still missed the limits.

## Options

Each subscriber's own period grows when its connection loses packets, and falls by a fiftieth with each
message that is not lost. A period for the whole server would let one bad link slow everyone, and was not
built. Delivery p99 in ms, with reconnects in brackets, on a machine busy with other work; where there
are several runs, the range.

| | 16,000 packets a second | 10,000 | 16,000, with next to no queue | Room, but every 32nd lost |
|---|---|---|---|---|
| No pacing | 700 to 3,473 (5 to 293) | 4,653 to 5,865 (672 to 947) | 3,015 to 3,916 (445 to 469) | 124 |
| Half as long again at any retransmission | 305 to 375 | 1,065 to 1,073 (0 to 14) | | 232 |
| Doubled at any | 250 | 668 | | 283 |
| Doubled if round trips have also grown | 467 | 700 | 3,031 (256) | 121 |
| Doubled at the second within eight messages | 326 | 1,024 (14) | 297 | 249 |
| Doubled for either | 453 | 741 | 311 | 251 |
| The same, counting only real losses (ships) | 252 to 354 | 557 to 705 | 295 to 375 | 125; 248 at a load average of 200 |

The first column's 700, 467, 326 and 453 come from one round in which the machine was overloaded.
With room and no loss, delivery p99 is 95 ms without pacing and 96 with.

**Delivery still misses 250 ms while a link is too small**, by a little at a fifth and nearly threefold at
a half. The losses in the last column are evenly spaced. Random ones at that rate would sometimes fall close
together and slow a subscriber; that was not measured.

## What failed

The first version to ship counted every retransmission. With a small `firehose` on loopback, where nothing is lost, delivery
p99 rose from 109 to 119 and 172 ms. The kernel had sent about 670 tail probes in 20 s, nearly all reported
back as duplicates. Those are now subtracted. A subscriber that gets more than two packets at a time is also
left alone, since fewer messages would save it no packets.

## With credit

When subscriptions came to share connections ([feed-serving.md](feed-serving.md)), the pacer was deleted (bf402ac), on the guess
that credit made it needless. But credit counts bytes, and 1,500 separate clients still have one small packet under
way each. The same script at 10,000 packets a second, on a machine busy with other work:

| | Delivery p99, ms | Reconnects | Packets dropped |
|---|---|---|---|
| Before, with the pacer | 528 | 0 | 5,623 |
| Credit, no pacer | 5,833 and 7,045 | 2,480 and 2,627 | 48,061 and 48,781 |

The second row also gives up a silent server after 1 s, not 2.5. The pacer is back, for each connection.

## Left as it is

A relay gives up an upstream that is silent for 1 s, and turns to the stores if a probe then goes 0.5 s
unanswered. An outage of the link between them of that length therefore costs a capture's start, which is seconds
at 2 million regions. Waiting longer would add as much to every real failure.
