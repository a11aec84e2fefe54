# An election timeout that follows the network

## The problem

One fixed timeout of 400 ms was wrong at both ends.

- **Too short for a full network.** Under `tenfold` on the fleet a round trip between replicas took 380 to
  780 ms, and there were 19 elections in a minute ([fleet.md](../measuring/fleet.md#tenfold)).
- **Too long for a healthy one.** A frozen leader stopped acknowledgements for 400 to 425 ms beside etcd's
  562 ([peers.md](../measuring/peers.md)). The target is half of etcd's, 280 ms.

The seeded simulation got a full network: messages stay in order and take 200 to 400 ms each way, and on
each link one is lost about every 2 s and holds up the rest for another round trip. It fills within 2 s or at
once, on every link or only on those of whoever leads. The old code did worse there than on the fleet. A new
leader stepped down before its first answers could arrive, and a candidate gave up before its votes could.

## The design

Each replica keeps its own timeout (`core/timeout.go`). It is three times the longest recent delay, between
240 ms and 3.2 s, and halves every 10 s. It starts at 400 ms, so the short one takes 8 quiet seconds to earn.

| Delay | Seen by | May multiply the timeout by |
|---|---|---|
| The gap between a leader's messages | Followers | 2 |
| The time that a read index takes. A voter with no reads asks for one every 100 ms | All | 2 |
| From a vote to its answer, or to the new leader's first word | Voters | 4 |
| A silence that was given up on, when a heartbeat of that term or its answer then arrives | All | 4 |

- **Gaps alone are not enough**, since a queue that fills steadily leaves none. A read index is a round trip
  through the leader to a majority that touches no disk, and its label is the asker's own, so it times the
  network with no new message. Stamping heartbeats would have changed the protocol.
- **Growth is capped for each outage**, or a follower that was cut off for seconds would come back with the
  longest timeout and block the next election for that long. A leader that thaws after more than 3.2 s
  really had failed, and changes nothing.
- **Only followers use a timeout under 400 ms.** A leader gains nothing by stepping down sooner, nor a read
  or a handover by failing sooner. Above 400 ms all of them follow it, and so do the turns and retries of
  candidates and the silence that ends a connection.
- **240 ms** is the least that outlasts a stall of 200 ms, with a heartbeat every 20 ms (it was 50) and
  ticks of 10. That is also about one of Linux's retransmission timeouts.

Nothing that decides an answer reads the timeout: there are no leases. With full links added to the storms'
faults, seeds 0 to 22,399 pass. Before that one seed found an older bug, in
[recovery](recovery.md#what-the-simulation-found).

## A full network

Simulated, 60 s, five seeds each of three and five replicas (`TestAFullNetworkDoesNotKeepReplacingTheLeader`).

| What fills | Elections, before | After | Longest pause in s, before | After |
|---|---|---|---|---|
| Every link, within 2 s | 4 to 10 | 0 | 11 to 52 | 0.9 to 1.7 |
| The leader's links, within 2 s | 25 to 54 | 0 | 8 to 40 | 1.0 to 1.4 |
| Every link, at once | 7 to 12 | 1 to 2 | 29 to 60 | 3.7 to 8.5 |
| The leader's links, at once | 39 to 69 | 1 to 5 | 11 to 34 | 1.4 to 4.9 |

The elections that remain all fall in the first 15 s. I had guessed at most two for a sudden onset, and wrote
the test so; no variant reached that, since a replica learns only from a delay that it sees. The test
requires that they stop, and that there are no more than the five measured. On a real full network there was then no election: see [the fleet](../measuring/fleet.md#a-second-visit).

The price: a leader that freezes while the network is full is replaced in 6.2 to 7.5 s (before, not within
30 s), and the timeout needed 40 s to fall from its longest to its shortest ([since changed](#outages-are-not-a-full-network)).

What was tried on the way, on 12 other seeds each of three and five replicas unless stated:

| Variant | Result |
|---|---|
| Ignoring late messages of an ended term (the test's seeds) | The leader's links, at once: 2 to 39 elections. The others elect a successor over fast links and learn nothing |
| A false suspicion multiplies by 2, 4 or 14 | The same case: 2 to 7, 2 to 4 and 2 to 4 elections |
| Turns stay 30 ms apart; or grow by half or all of what retries do | A frozen leader, worst pause: 19.2, 13.8 and 8.0 s. Candidates split the vote |
| Retries grow by a half, a third or a quarter of the timeout's excess over 400 ms | The same: 8.0, 13.4 and 12.9 s. Every link, at once: 10.1, 12.8 and 11.7 s |

## A frozen leader

Real processes on a shared machine: 30 stores, 50,000 regions, 10,000 heartbeats a second, and the leader
frozen or cut off from the others for 5 s in every 10. One run each; the longest time without an
acknowledgement, in ms.

| Version | Frozen | Cut off | Killed |
|---|---|---|---|
| Before | 504, 511, 504 | 415, 414, 416 | 26 |
| The timeout alone | 298, 299, 297 | 274, 274, 282 | 31 |
| And clients that do not space their probes at first | 244, 283, 248 | 235, 275, 239 | 25 |
| As shipped | 244, 254, 244 | 247, 245, 244 | 23 |

I had guessed that the timeout was all of it. The clients' thinning of probes added about 55 ms, and 100 before;
their gap is now at most 10 ms for the first 200 ms of trouble. The two slow figures of the third row were elections
won by the second follower in turn. A follower no longer waits its turn behind a candidate that needs its vote and
has too little log to get it. That run also missed its heartbeat limit (71 ms), in seconds with syncs of up to 92 ms.

**Is 240 ms safe as a default?** In the simulation a leader that stalls for 200 ms at the shortest timeout
keeps its place, and so it does through stalls that then grow by half each time, to 675 ms. With every process of a
run (40,000 heartbeats a second) and eight busy loops on two cores, 60 s had no election; the longest pause was 144 ms.
What changes is that a first stall of the leader alone of 240 to 400 ms now costs an election.

## Outages are not a full network

The independent check froze and cut off leaders a few seconds apart, and writes then stopped for up to 2.2 s, in 5 of 24
freezes for over 1 s. A leader that thawed within 3.2 s looked like a slow network, and each time quadrupled a
timeout that took 40 s to fall. The fixed timeout had been better there.

Delays on a full network go on, and after an outage they stop. So 3 s without a delay over 133 ms now return the timeout
to 400 ms at once. The 3 s are to keep following a machine that stalls every 2 s. After three freezes of 2.5 s, the
fourth's pause in the simulation went from between 235 and 1,925 ms to between 235 and 367. The full-network cases above
still have at most five elections, all in the first 15 s.

### A second failure within those 3 s

That left a leader that froze within 3 s of another failure to be replaced in up to 3.1 s. And the full-network test
turned out to pass by its seeds: a change to the simulation that only moved its random numbers gave pauses of 10.1 to 13.2 s
against a limit of 10, and over 200 seeds more than a tenth of the five-replica runs were over. One cause lay behind both. An outage
raised the timeout too little for a full network (twice if no term had ended, so candidates went on retrying faster than
a round trip), and for too long on a healthy one.

The table under "The design" is now split in two. A **stall**, which the timeout outlasted, is treated as before. An **outage** raises the timeout
to three times its length with no cap but the longest, and the first quick round trip undoes that. A quick round trip through a successor also
drops the suspicion, so a leader that thaws later changes nothing.

Simulated, three and five replicas. Median / worst pause in seconds:

| Case | Seeds | Before, 3 | Before, 5 | After, 3 | After, 5 |
|---|---|---|---|---|---|
| A freeze, 0.1 to 2.1 s after three leaders froze for 0.4 s | 30 | 0.83 / 1.29 | 0.82 / 1.33 | 0.25 / 0.27 | 0.25 / 0.27 |
| The same, for 1 s | 30 | 0.62 / 2.68 | 0.25 / 2.46 | 0.25 / 0.27 | 0.24 / 0.27 |
| After three leaders were cut off for 1 s | 30 | 2.10 / 2.85 | 2.15 / 4.22 | 0.24 / 0.26 | 0.25 / 0.28 |
| After a follower was, three times | 30 | 1.01 / 1.19 | 0.28 / 0.29 | 0.25 / 0.26 | 0.25 / 0.27 |
| Every link fills at once | 200 | 6.0 / 12.8 | 6.6 / 14.5 | 3.6 / 4.6 | 3.6 / 4.6 |
| The leader's links fill at once | 200 | 3.1 / 5.1 | 3.2 / 5.4 | 3.1 / 5.5 | 3.2 / 5.7 |

In the last case the worst five-replica seed has six elections, before and after, where the test allows five. The price of the change
is one more election, two for one, on a network that stops for 0.6 s in every 2.1.

| Tried | Result |
|---|---|
| Timing pre-votes too | Every link at once, five replicas: 5.8 / 15.0 s. Not needed once outages are uncapped |
| A candidate yields to a rival with a lower ID. I had guessed that split votes were the cause; they were a symptom | 5.5 / 10.8 s at best, and nothing once outages are uncapped |
| Holding repeated outages only if they are under 1 s | A network that stops for 1.5 s in every 3 had an election each time, and a follower cut off three times cost 2 s. So repeats count only with an election between them |
| Calling every silence that a follower gave up on an outage | A follower lets go at three quarters of the timeout, so stalls of 200 ms were no longer followed. `TestAStallCausesNoElectionAtTheShortestTimeout` caught it |

## The restart that held reports up for 460 ms

On the fleet a follower's restart once did that, for no known reason. A sweep of 1,800 simulated restarts, with
40% of messages late by up to 5, 20 or 50 ms and the leader's disk at three speeds, had pauses of 226 to 447 ms in five of
its 18 settings, all with a slow leader's disk.

A leader that hears of a [fence](recovery.md#the-rule) through another follower campaigns again at once, but did so only
if its write under way was at most a tick old. That was meant to keep out a leader with a hung disk. Otherwise
everyone waited 200 to 400 ms for someone else to campaign. The limit is now the half second at which a leader hands
over. The sweep's worst pause fell to 213 ms, in a setting whose median is 126, and
`TestALeaderThatIsWritingWhenItHearsOfAFenceLeadsAgainAtOnce` from 241 to 323 ms to 31. The length fits the fleet's
pause, but there is no record to prove that this was its cause.

## When every disk stalls

`TestFloodOfReportsDrainsUnderOneLeader` failed now and then beside other tests, once after taking 17 s in place of one.
The one failure with a log was a handover for a slow disk. All three replicas share a disk there, and a leader handed over as soon
as any follower's stalled write finished before its own. The follower must now have been ahead for the whole half second.
`TestALeaderStaysWhenEveryDiskStalls` fails without that. That it was the cause of the failures with no log is not proved.
