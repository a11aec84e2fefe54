# A slow leader hands over

## The problem

A leader gave way only if it had lost its majority, or its disk or its applying had stopped. One that was 15 ms away, lost 5% of its messages or was stopped
for half of each 100 ms went on leading, with heartbeats at 133, 631 and 70 ms where they had taken 10. `quarry status` said "Healthy", and asked for gateways.

## The design

Every voter probes every other each 30 ms, and keeps one figure for each half second, its **wait**: the mean round trip to the last voter that it would need
for a majority, plus how long a request would on average have waited for the process itself to run. That is what any commit would cost if it led, disks aside.
Probes carry the sender's mean of the last six waits.

**The rule:** a voter is slow if the *best* of its last six waits is over twice another's *mean*, and 5 ms more. A slow leader hands over to the quickest.

| Part | Why |
|---|---|
| The best against the mean | One stall, however long, spoils at most two of six. The burden of proof is on the change |
| Twice | A store beside the old leader pays the way to the new one and then its commit. Under twice, that can eat most of the gain |
| 5 ms | A heartbeat can wait out four such trips (15 ms each way gave 133), so less hardly threatens its 20 ms |
| Followers probe each other | The leader's own links cannot say whether it is slow or all are |
| The process's own stalls count, on a real clock | Ticks stop with the process. Two voters that are stopped in step would look quick to each other |
| A voter is no successor if 5 ms of its wait are more than distance, which is its quickest round trip | Stalls and losses would grow with its traffic. With every server starved or losing packets, nobody is left |
| Nor if that was so in a fifth of about the last 10 s | A quiet link that loses 1% is now and then clean for 3 s |
| Nor if it is catching up, or lags in writing or applying | Its round trips say nothing of those, and the older rules would hand the leadership back |
| No handover at a wait over half a second | That is [a full network](elections.md#a-full-network), whose queues follow the leader, and a handover would stop writes for seconds |

**Slowness may come of leading.** An overloaded leader looks just like a starved one, and its successor would look the same three seconds later. Only trying
tells them apart. So a leader that hands over announces its wait as *the cost of leading*, and no voter is expected to do better than that. It takes that back
as soon as it finds itself slow as a follower too, which takes 1.5 s. Otherwise it stands for a minute. If the successor is slow from its start ([YA9](../bugs/YA9.md)), it stands until no leader has been slow for a minute, or for ten minutes.

Probes are a new kind of frame, sent only to a replica whose reply to the handshake says that it takes them. Nothing that decides an answer reads any of this.

| Passed over, and not built | Why |
|---|---|
| The read index's round trip, which followers time already | It always goes through the leader, so it has nothing to compare with |
| Stores' round trips | They rise with distance and with load, and no store has a figure for another leader. They would see a slow way to the clients alone, which probes do not |
| Doubling the patience after each handover | Two true faults in a row would wait for it, and overload would still cost several |

## What it gains

`slow-leader` at a tenth of its map and load, with its first three faults for 11 s each, on six shared cores of a machine whose load average was 40 to 390. Old and new ran alternately.
Figures are the p99 of the median second after the first five, in ms, for each of three runs. Each fault cost exactly one handover.

| | 15 ms away | 5% lost | Stopped half the time |
|---|---|---|---|
| Heartbeats, before | 147, 137, 136 | 594, 684, 664 | 68, 58, 51 |
| With the handover alone | 7, 9, 7 | 10, 10, 10 | 11, 11, 7 |
| Lookups, before | 90, 71, 68 | 571, 550, 542 | 74, 57, 54 |
| With the handover alone | **126, 125, 127** | 9, 16, 9 | 56, 55, 56 |
| Later, on a quieter machine: heartbeats, before | 128, 131, 130 | 664, 629, 586 | 50, 54, 54 |
| As shipped | 10, 5, 4 | 8, 8, 13 | 4, 3, 5 |
| Lookups, before | 65, 65, 64 | 562, 515, 506 | 56, 55, 56 |
| As shipped | 8, 6, 4 | 8, 7, 11 | **52, 52, 54** |

Heartbeats were quick again from the fourth or fifth second, and once, under loss, the sixth. Of the six new runs, one missed the heartbeats' limit for its worst window, and all missed the lookups'.
An earlier build, on cores that tests were filling too, handed over as well, but heartbeats then had 49, 37 and 27.

**The handover made lookups worse under delay.** A leader takes no reads, but as a follower the distant replica took half, and each crossed the distance twice. So a voter whose
slowness is only distance now tells clients that it is behind. That alone, with the delay only: lookups 128, 132 and 134 before, and 14, 10 and 21 after. Heartbeats had 10, 11 and 13, and then 13, 11 and 19.
The price is that a cluster with one distant follower reads from the other until that is behind too. Stalls do not send readers away, since readers may be their cause
([client-pool.md](../requests/client-pool.md#wrong-guesses) has what following them did).

## Does it flap?

Ten simulated minutes each. Calm, a busy machine, replicas 40 and 70 ms apart, and every server far away, starved or losing 5% cause no handover, with three replicas or five, on one seed each.
Slowness that follows the leader costs one in three minutes, and by design another every ten.

| Wrong guess | What happened | Now |
|---|---|---|
| If all lose packets, all look alike | A leader's links carry more, so they lose more. With all losing 5% there were 1 and 4 handovers, with three and five replicas | What is more than distance rules a successor out. Before, only its own stalls did |
| Three seconds show that a link is clean | With all losing 1%: 3, 1 and 3 handovers, on three seeds | The share of rough windows: none on three seeds of three replicas, and **one on one of two seeds of five** |

A review by a model that had written none of this found three more, all in the seeded simulation. Each has a test.

| Wrong guess | What happened | Now |
|---|---|---|
| A disk matters only once a write has taken 0.5 s | A distant leader handed over to followers whose writes took 300 or 700 ms. That cost up to 27 elections a minute and 9 s without a write, against none and 1.3 s without the rule | An offer includes how long the log's writes take: no election. The age of the write in progress alone still left 8 on one seed, and an idle disk looked quick. One that slows while nothing is written can still cost up to three |
| A slow voter that comes to lead should hand over at once | It handed straight back to the leader that had given way, as one does to stop or be removed | It leads for six windows first |
| The mean excess tells distance from sickness | One stall of 250 ms made a distant voter a problem | The best window tells |

## Real packet loss

The figures above are from a proxy that stalls for 200 ms at each loss. With packets really dropped, **a leader that lost 1% or 5% never handed over**, and heartbeats had 88 and 301 ms: TCP mends a busy link at the next packet.
So each voter now reads the kernel's count of resent packets, and probes carry the figure to the other end. Each 0.1% counts as 4 ms of wait. The leader then handed over once in each of six runs, and heartbeats had 5 to 6 ms after 5 s.

| Tried | Outcome |
|---|---|
| A share over four windows, each counting for 2% at most | A burst of 50 ms outlasted the six windows, and cost a handover |
| Three windows and 1% | The same, on one seed of nine |
| **Two windows and 1%** | None on six seeds, that one included |
| Probes at every tick while any link is rough | With all losing 1%, no handover on nine seeds, six of them with five replicas. Without it, four of the nine had some |

Real processes on two crowded cores had no election in ten calm minutes, nor in ten with all three replicas distant, lossy and starved in turn, nor in ten with all really losing 1% and then 5%.

### On a network with jitter

On [separate machines](../measuring/separate-machines.md#a-second-small-visit-lost-packets-and-lost-power) no voter ever made an offer, since all were more than 5 ms rough. And 5% of loss one way counted as only 20 ms, which that jitter hid.
Roughness is now added to an offer, in place of barring it. A window counts for up to 5%, and the share is the plain mean of three, so a burst ends sooner than under the old decay.
Adding the roughness once cost a handover on one seed of nine, with all voters stopped half the time. It is added twice. This was run only in the simulation, where the old rule fails six seeds of six. That in turn hid a loss of 1% ([KC29](../bugs/KC29.md)).

## The status

Each voter applies the rule to itself. One that stalls or loses packets is a problem. One that is only distant is named, but the cluster stays healthy, since a replica in
another city may be meant. While the leader is slow, the status does not ask for gateways.

## What remains

| What | What is known |
|---|---|
| A slow way between the leader and clients only | No voter sees it |
| The cost of probes | Each of three voters sends about 130 small messages a second more. Its share of the cores was not measured, nor was the rule run under `rated` or `overload` |
