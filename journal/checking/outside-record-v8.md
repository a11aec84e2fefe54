# The outside record of v0.8.0

A model that wrote none of the product ran the [outside checker](independent-check.md), which records what clients send and get back while nodes fail under load. **No run showed a lost, repeated or wrong answer.** One found a timestamp 0.1 ms further ahead than the manual said. Four missed a limit of 30 s on cores that were too few for their load.

The runs had eight shared cores, and those at 1de216db had four, so no timing counts. A replica had two reading loops in the first, and one in the second. Two later changes of code were in no run: one to the simulator's report, and one to the IDs of a restored cluster.

## Changes to the checker

They are in [adapted.patch](../../experiments/checker/adapted.patch). No limit, load or seed was changed.

| Change | Why |
|---|---|
| Reports over gRPC set `seen` | A report without it is now invalid. |
| The exact zone's gRPC watchers hold back a response that repeats the position | `map.proto` now asks for that. The copy is always judged after such responses. They were rare: six in all. `-sabotage missed` is still caught. |
| `-upgrade` sends its stores' lost reports again before it asks for every feed to be live | Keys in a gap of the map can hold a feed. A new check comes first: within the same 30 s every witness must be live, and whatever a server waits for must be in a gap. The four runs at aff180d8 had only its first half. |
| `-blank` is new | A wiped replica loses its member file too. If all have crashed, the others are vouched for. |

## Runs

Figures are of commits, unless they say otherwise. Upgrades were from e305841f.

| Flags | Seed | At aff180d8 | At 1de216db |
|---|---|---|---|
| None | 1 | Held: 34,717 | Held: 14,262 |
| `-vouch` | 7 | Held: 61,735 | Held: 35,610 |
| `-members -gateways 2` | 13 | Held: 111,166 reads | Held: 134,051 reads |
| `-shards -vouch -gateways 2 -for 120s` | 1 | Held: 256,020 | **Broke "feeds recover"** (2). Then held: 248,181 |
| `-shards -tls -for 120s` | 5 | **Broke G2** (1): 248,081 | Held: 190,152 |
| `-shards -held -stripe 1 -for 120s` | 6 | Held: 173,302 | Held: 157,402 |
| `-nodes` | 3 | Held: 16,909 | Held: 9,205 |
| `-nodes -raft` | 4 | Held: 26,628 | Held: 6,090 |
| `-wide 100000` | 11 | Held: 797,952 verdicts | Held: 443,219 verdicts |
| `-upgrade` | 1 | Held: 145,415. On one core, held: 165,212 | Held: 168,482 |
| `-upgrade` | 2 | Held: 136,391 | |
| `-upgrade -vouch` | 8 | Held: 180,056 | Held: 260,655 |

| Flags | Seed | Commit | Result |
|---|---|---|---|
| `-shards -gateways 2 -tls -rate 500 -visitors 12`, servers built with `-race` | 3 | aff180d8 | Held: 35,684 |
| `-members -gateways 2`, likewise | 2 | aff180d8 | Held: 99,915 reads |
| `-upgrade`, with more lost reports at its end | 1 | aff180d8, 194a9dc2 | Held twice |
| `-upgrade -vouch` | 8 | 194a9dc2 | Held: 167,047. Feeds waited in gaps (4) |
| `-vouch -blank -for 120s`, only wipes, traps, cuts and freezes | 21 | 1ae09bbd, 1de216db | Held twice: 51 faults of replicas |
| `-upgrade -vouch -blank` | 3 | 1ae09bbd | Held: 166,807 |
| `-nodes -surveys -tls -gateways 2 -for 100s` | 9 | 1ae09bbd | Held: 25,945 |
| `-members -tls -gateways 2 -for 100s` | 2 | 1ae09bbd | Held: 35 changes of members |
| `-shards -big -gateways 1 -for 100s` | 10 | 1ae09bbd | **Broke "a sink catches up"** (3) |
| The same | 10 | 1de216db, twice | **Broke "feeds recover"** both times (3) |
| The same | 10 | e305841f | **Broke "a sink catches up"** (3) |
| `-only '^kill$'`, with the restarted replica starved on purpose | 1 | aff180d8 | Broke "P10 recovers", as meant (5) |

## What broke, and why

1. **A timestamp led the clock by 40.1 ms.** That is the product's, and as old as the window of 40 ms. `quorumtime` rounds the wall clock and the monotonic one apart, and keeps the highest difference, so a stamp can lead by up to a millisecond. A trial of it alone showed 0.9. It is [mended](../consensus/quorum-time.md#rounding), and the check is unchanged.
2. **A witness was behind 30 s after a storm.** The four cores also had another run and compilers. The exact zone made 70 splits and merges, against 9,881 in a whole earlier run, and four feed servers of five did not answer within a second. The fifth was 7 s behind. This is taken for overload. The same seed held once the compilers had gone.
3. **`-big` is too much for these cores, in v0.7.0 too.** It made four to seven times the commits of the run that held in the last round. Webhook sinks that are killed every few seconds fell two minutes behind. In the run of v0.7.0, which was watched for longer, they moved all the time, and were there after 45 and 63 s. Twice a newcomer to every key had no resolved timestamp within 30 s, while each feed server had sent 0.4 to 1.2 GB. Whether it was moving was not recorded. v0.7.0 passed that step, but took 102 s over it. **So this mode has no passing run of v0.8.0.**

## Late in the release

A model that wrote the [memos](../consensus/memos.md), and none of the feeds, ran the checker again on three shared cores, beside CI. The replicas kept their memos, so every restart was within one boot. **No run showed a lost, repeated or wrong answer. Two missed a limit of 30 s.**

| Flags | Seed | Commit | Result |
|---|---|---|---|
| `-upgrade -vouch` | 8 | 15c44181 | Held: 162,226 |
| `-shards -vouch -gateways 2 -for 120s` | 1 | 15c44181 | Held: 208,313 |
| `-shards -tls -for 120s` | 5 | 15c44181 | Held: 204,776 |
| `-nodes`; `-nodes -raft` | 3; 4 | 15c44181 | Held: 11,463; 5,685 |
| `-wide 100000` | 11 | 15c44181 | Held: 797,952 verdicts |
| `-shards -held -stripe 1 -for 120s` | 6; 6; 7 | 15c44181; 483956db; 483956db | **Broke "feeds recover"**; held, with logging added; **broke it**. See [OR1](../bugs/OR1.md) |
| `-upgrade` | 1 | 483956db | Held: 179,901 |
| `-shards -tls -for 100s` | 15 | 483956db | Held: 168,731 |
| `-members -beside 3`, and `4`, both at once | 21; 22 | 483956db | Held: 41 faults, 159,976 reads |
| `-shards -vouch -gateways 2 -for 80s` | 16 | 266d89de | Held: 163,941 |
| `-vouch -blank -for 45s` | 17 | 266d89de | Held: 35,260 |

`-big`, `-surveys` and servers built with `-race` were not run again.

## The end of the release

A model that wrote the fixes of [OR1](../bugs/OR1.md) and RV1, and nothing else that these runs cover, ran the checker on 16 cores that much other work shared, at load averages of 100 to 230. **No run showed a lost, repeated or wrong answer. Four missed "feeds recover".**

| Flags | At c7afd4eb, two at once | At 7e46513c, four at once |
|---|---|---|
| `-shards -held -stripe 1 -for 120s` | Seed 41 held: 168,465 | Seed 51 **broke it**: 48,169 |
| `-shards -tls -gateways 2 -vouch -for 100s` | 43 held: 220,999 | 53 **broke it**: 50,707 |
| `-shards -big -gateways 1 -for 100s` | 10 **broke it** after a storm | 10 **broke it** before any fault |
| `-upgrade -vouch` | 42 held: 141,629 | 52 held: 178,137 |
| `-nodes -raft` | 44 held: 15,003 | 54 held: 2,113 |
| `-nodes -surveys -tls -gateways 2` | 45 held: 12,759 | 55 held: 2,690 |
| `-vouch -blank` | 46 held | 56 held |
| `-members -tls -gateways 2` | 47 held: 68,701 reads | 57 held: 117,806 reads |
| `-wide 100000` | 48 held: 849,654 verdicts | 58 held: 852,893 verdicts |
| `-members -beside 3`, and `4`, `-for 60s` | 49 and 50 held: 16 and 27 faults | |

To tell overload from a fault between those commits, seeds 51 and 53 ran once more on the same programs, two at once. Both held, with 148,958 and 205,608 commits, and were calm within 16 s. That does not undo the misses.
At cc1189f6, after the last change to the feed servers, the first two rows held for 45 s each, with seeds 62 and 61.
`-big` still has no passing run of v0.8.0. Earlier, `-members -beside 3` and `4` held at bf4867bd, with seeds 33 and 34 and 28 faults each.

A whole `faults` ran at a5433608 on 16 cores. It checked 44.8 million reports and 125.7 million changes, and nothing was lost or wrong. It was void, with 150 core-seconds stolen, and missed all five limits on latency: heartbeats took 156 ms, and feeds lagged by 7.8 s.

## Two leads of the last round

4. **Feeds that stood still after an upgrade** were waiting for reports that the checker's stores had lost. The seed that broke then stood still again. All seven ranges that the servers waited for were in gaps of the map, and they went on once the reports were sent. `quarry lag` gave three causes for them: "the map does not name the store", "offered by two stores" and "in transit". Only the first leads an operator to the gap.
5. **A restarted replica that was still catching up after 30 s** looks like one that has no processor. One was restarted at the lowest priority beside a busy loop. After 50 s it had run for 0.4 s, and had applied 51 entries of 17,150. Once the loop ended it served within about 4 s, having run for under 3 s in all. With its share of a single core, every restart of an upgrade was in time. The earlier run cannot be measured now, so this is a likeness and no proof.

## Trials beside the record

| Of | What was tried, on real processes | Result |
|---|---|---|
| Two reading loops | 300 connections sent bursts of reports, pings, timestamps, IDs and lookups, and then nothing until all were answered. With a gateway, TLS, `-race`, and leaders that were moved, frozen and killed | 5.5 million answers, none lost or repeated. With a flush planted wrong, 38 connections hung. Four loops were not tried |
| The same | 24 stores sent 400,000 pings each, and read nothing for 8 s | All were answered, and the leader stayed under 140 MiB. Beside 18 that ping without pause, a report's median was 1 ms, against 9 to 11 in v0.7.0 |
| The stages' figures | A slow disk, a frozen leader and a killed one | The run's busy share took the worse of two seconds for each step: 48% for 43%. A new leader brought its stalls as a follower. Both are mended, so earlier shares are a little high. The log is over half busy at a tenth of the rated load |
| Blank machines | Blank followers, leaders and learners among three and five voters, and a leader that thaws | Each was refilled within about half a second. The thawed leader's offer was declined in every run, and taken in three of three without the rule. Three changed tests had lost their case of a blank machine, and two new ones cover it |
| A sighting of the old cluster | Three replicas: the leader killed, a refilled one leading, and a crash of all | The restore stayed closed until `quarry survey`, with a time floor and without |
| IDs after a restore | Both example stores, through five to seven restores and recoveries in a row, also from v0.7.0 | None needed `raise-floors`. A restored v0.7.0 cluster with claims refused this release's `quarry survey`, with advice to upgrade the program. The manual now says which to use |
