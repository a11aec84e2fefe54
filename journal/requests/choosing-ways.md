# Choosing among followers and gateways

**What ships:** `sdk/internal/choice`, one pure rule. It replaces the stores' [drawing of gateways](sending.md).

## The problem

Clients left a server only if it was silent for 120 ms. With one follower losing 1% of its packets, lookups had a p99 of 138 ms. With one that was stopped half the time
they had 61, and with one gateway of three 15 ms away 133, for as long as that lasted. Stores did draw another gateway every 2 s, by lot, and drew the slow one again.

## The design

A short call that has waited 10 ms starts a **race**: one probe goes behind it, and one at the same moment on a rival way, which has another follower and another gateway.
A way loses if it takes over twice as long and 5 ms more, as [a leader does](../consensus/slow-leaders.md). It is shunned once it has lost 100 to 200 ms in all.

| Part | Why |
|---|---|
| Both probes leave together | A slow client, leader or disk delays both, so there is no usual wait to learn |
| Only an overdue call starts one | A calm client sends nothing. And it samples where the trouble is: a dozen pings at other moments would mostly miss a loss of 1% |
| A reader's probe is a lookup of no keys | A ping does not wait for the leader's index, or for applying |
| A store's probe is a ping | No report goes on a way that has not won |
| A race counts for 100 ms at most, and 1% of the time is forgiven | One pause must not move a follower's whole crowd |
| The amount differs among clients, and doubles with each move, until 10 s pass without a lost race | A crowd sheds gradually, and settles when all ways are bad |
| Races that show nothing are limited to one a second | Under overload every call is overdue |
| A shunned way is tried again by 32 races | Otherwise half the readers' capacity stays unused |

An overdue **read** is also copied to the rival, and the first answer counts. Until the first way answers, later reads go straight to the rival, or each would wait its own 10 ms
behind the last. An overdue **write** is followed by a ping on its own connection, which makes TCP notice a lost packet at once.

| Passed over, and not built | Why |
|---|---|
| Gateways choose the follower | A race is run over the whole way, so it sees a gateway's slow link to one replica. Two choosers in series would each take the other's moves for news |
| Races in place of silence too | Two ways can both be dead, as when a zone is lost. Silence still says which ways are alive, and the rule chooses among those |
| The replica stops listing a slow gateway | It cannot see the way between gateway and client, and each change is a message to every client. It only names one, for `quarry status` |
| The leader as a rival for reads | Under overload it would win every race, and then lose its heartbeats |

## What it gains

Each server had a network namespace, with real packet loss, under 100 stores, 10,000 heartbeats and 600 lookups a second. Figures are the p99 of the median second, in ms: heartbeats; lookups.
The old ones are single runs on two crowded cores, whose calm seconds had 12 to 37. The new ones leave out the first 5 s, and had four quiet cores, with 4 to 14 when calm. They are from before the ping that follows a write.

| Fault | Before | With races and copies, three runs |
|---|---|---|
| A follower loses 1% | 16; 138 | 6, 5, 6; 4, 4, 7 |
| A follower is stopped half the time | 16; 61 | 6, 5, 6; 4, 4, 4 |
| A gateway loses 1% | 46; 71 | 8, **84, 84**; 12, 10, 12 |
| A gateway loses 5% | 81; 224 | 8, 7, 8; 6, 6, 6 |
| A gateway is 15 ms away | 28; 133 | 9, 7, 9; 6, 6, 6 |
| A gateway is stopped half the time | Not run | 14, 14, 13; 11, 12, 10 |

The simulator's stores share a client, so a run tests their leaving a gateway only if that client was on it. Races and copies were not timed apart.
The ping alone took heartbeats from 82 to under 36 in the 4 s before a leader that lost 1% handed over, in one run each.

With each fault cut to 11 s, on seven cores, one run of `slow-gateway` passed, with worst windows of 15.2 and 13.8 ms. One of `slow-follower` **missed**, with 20.9 and 9.5.
Each of its twelve seconds over 20 ms had a sync of 24 to 62 ms, on a shared disk.

A calm `rated` had 13.6, 18.4 and 10.5 ms before, and 23.6, 11.5 and 14.7 after, in alternate runs of 12 s on 32 cores. The worst lost over three times as much time to its host as any other. All but one were void.

## Does it flap?

The seeded simulation has 60 clients on three ways, each with 20 calls a second. Three seeds each:

| Case | Moves |
|---|---|
| One way is distant or starved | Its 20 clients, once. None goes back in 3 minutes, and all do once it is quick |
| All are distant, or all stall together | None, at one race a second |
| All are starved, out of step | About 4 for each client in the first two minutes, then one in 3 to 4 minutes |
| All lose 1% or 5% | 5 to 6, then 0.85 a minute. No way had over 30 clients |
| Waits grow with a way's clients | 11 to 17 in the first minute, and 0 to 4 in the next three |

A client cannot soon tell one lossy way from three, since the stall that starts a race is always its own way's. So it does move then, to no gain.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| A probe behind a lost packet waits with it | That holds for the simulator's proxy. Real TCP resends as soon as the probe arrives, so the race was a draw. With a gateway losing 1%, a client with 100 Reporters used up its races, and heartbeats had 84 ms in two runs of three | Every overdue write gets that cure, one a second for each Reporter |
| A way on trial should fail at its first lost race | Noise failed about one trial in ten, and each doubled the wait for the next | It may lose 20 ms |

## A race that cures what it should find

On [separate machines](../measuring/separate-machines.md#a-fourth-small-visit-lost-packets-again), a leader that lost 5% of what it sent handed over, and half the readers then took it for their follower and stayed. Lookups had 14 ms in half of the seconds, and about 85 in most others.

**Wrong guess:** that the ping after a write had dealt with the drawn races above. Readers' races were draws too. Their copies hid that, at 10 ms and a round trip. But on that network over 1% of healthy reads were
overdue too, and those copies probably spent the budget. A loss then waited for the ping at 80 ms.

A race now reads the kernel's counts for both connections as it begins and ends. A side that sent a packet again, or received one out of order, is charged the 200 ms that a call alone would have waited.
That is the loss which the seeded simulation has always had, so its figures for flapping now describe real loss too. It needs Linux 5.5.

| A follower drops 5% of what it sends to clients, on loopback. Three runs each, side by side | Before | After |
|---|---|---|
| Lookups' p99 in the worst window, ms | 10.9, 10.6, 10.9 | 3.6, 2.9, 3.9 |
| Seconds of 22 in which it was 9 ms or more | 22, 21, 21 | 1, 1, 1 |

Loopback has no jitter, so the budget never ran out there. Watches stay on such a follower, and a network that reorders packets looks like one that loses them.
A voter that knows of its losses could have told clients that it is behind. That was not built: it takes 3.5 s after a handover, and sees neither gateways nor the way to the clients.
