# Takeovers at the speed of memory

## The problem

With [late reports asked for](report-again.md), `takeover` still had 9.6 s of lag where it forces 6, and `bench/badday/third.json` 11.7 where it forces 4. Each of the two servers attached 60,000 to 80,000 regions a second, and the second workload brings 220,000.

## The limit

A chase of pointers on these machines takes 14 ns a step within 1 MiB, 165 within 8, and 310 within 300, or 190 with huge pages. So whatever is not in a core's own cache costs the same, and the time is the number of misses that wait for each other.

A region was visited four times: for its offer, its report, its request and its answer. Each visit was a chain of 25 to 30 misses, through the directory, the zone, and its maps of pieces, claims and givers.
Three visits are needed, since an offer and a report must each stop the keys at once. With the 20 lines of a visit fetched seven at a time, that is 1.6 µs, and the rules themselves take about 4 with warm caches.

## What each change gained

`BenchmarkTakeover` in `frontier`, in µs a region on one core. These are single runs beside other work, and the first had the busiest machine, so its row overstates the gain.

| | Offer | Report | Request | Answer | `Advance` | In all |
|---|---|---|---|---|---|---|
| Before. By CPU time, 33 in all | 10.5 | 7.5 | 8.5 | 15.8 | 3.4 | 45.7 |
| Huge pages, a stretch's claims in one allocation, and no search for givers where there are none | 5.2 | 4.1 | 4.7 | 7.3 | 2.4 | 23.7 |
| The misses of 16 visits overlap (`warm.go`) | 3.8 | 2.4 | 3.3 | 5.5 | 2.7 | 17.7 |
| A zone's sources in a hash table, and its view told only what changed | 4.1 | 2.5 | 3.7 | 5.2 | 0.7 | 16.2 |
| The offer's visit prepares the request | 4.1 | 2.3 | 0.5 | 4.7 | 0.7 | 12.3 |

`Advance` also held the sources' lock throughout, which every answer needed. That was found by reading, and not timed alone.

**That did not carry over.** By profile at full size a region went from about 50 µs to 27, and the lags to 8.0 and 9.1 s. The servers left cores idle once the takeovers were over, so lookups were suspected: a server may have 2,048 keys in them, and its client about 1,700, and
20 ms a round trip allow 85,000 regions a second. That was only arithmetic. An heir's report is mostly on the watch before its answer comes, and now stands for the lookup. That guards no less than before: a lookup spoke for one moment, and from then on the keys depended on the watch.

**That was probably a wrong guess too.** Timed by itself afterwards, on half of the third with 16 cores, it was the slower in both of two pairs. Delivery's worst second was 2.9 and 1.7 s with it, and 1.9 and 0.8 with lookups.
The second pair's lag was 5.6 s (last takeover 5.0) against 4.9 (4.6), and the first pair's runs ended too soon to tell. An answer that overtakes its report costs a second scan, and on full cores the watch is late.
So it was taken out again, and is kept as [a patch](../../experiments/takeover/heirs-by-report.patch) for a fleet, where a lookup does take 20 ms. The figures at full size below are with it.

## At full size

Worst lag in seconds, on 32 cores, with the seconds of the last takeover and the core-seconds that the host stole in brackets. The servers of v0.7.0 alternated with these under one simulator, for 13 s, with seeds 1451 to 1456. All runs were void, and none gave a wrong answer.
A lag of 12.1 was still rising when the run ended.

| | v0.7.0 | Now |
|---|---|---|
| `takeover` | 12.1 (6.0; 13), 12.1 (6.9; 118), 12.1 (6.0; 66) | 10.8 (6.2; 89), 8.3 (6.0; 72), 10.0 (6.4; 121) |
| A third of the stores | 12.1 (5.5; 17), 12.1 (6.3; 53), 12.1 (8.0; 103) | 12.1 (7.9; 109), 12.1 (8.3; 108), 12.1 (6.1; 39) |
| `takeover` under TLS, once | | 7.0 (6.0; 0.3). When the stores returned, 0.5 |
| `zone` with eight servers, 100 subscribers and no readers of the map, once | | 6.8 (6.6; 0.2), and then 0.2 |

**The target of half a second is met only in the last row, and the third shows no gain in these runs.** The host took up to three tenths of the machine in the first two rows, so they say little. With 2 core-seconds stolen, the third had 9.1 s before reports stood for lookups, and it has had no quiet run since.

**What stands in the way.** The simulator and the replicas leave each server 1 to 1.5 cores beyond its subscribers, and a third at 27 µs would need 6. The simulator is itself a second or more late with those takeovers.
A backlog also keeps about 600 bytes for each region, and in the third the servers of both builds peaked at 1,270 to 1,345 MiB, where the collector's limit is 1,344. So falling behind probably makes each region dearer, which was not profiled.
A region allocates about 1.3 KB in the frontier, and the map's watch overflowed in both profiled runs, which costs a listing.

## Traced again, without heirs by report

[Counters](../../experiments/takeover/counters.patch) in one run of `takeover` on 32 cores, which had 8.6 s of lag with the last takeover at 6.1. They are one server's, of two, in thousands a second. Stores offered 80.

| Second of the takeover | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Offers heard | 36 | 65 | 74 | 58 | 49 | 91 | 35 | 0 |
| Regions attached | 21 | 29 | 50 | 48 | 48 | 28 | 176 | 10 |
| The server's cores, of which about 2.3 serve subscribers | 2.7 | 3.3 | 3.4 | 2.7 | 3.2 | 3.2 | 4.2 | 2.9 |

Next to nothing was refused or read twice, and no store listed its regions. A scan took 25 to 75 ms and its lookups 12 to 31. **On one machine the limit is the server's share of the cores:** it attached 176,000 a second as soon as the stores had finished.
A region cost about 30 µs, so 80,000 a second need 2.4 cores, and it had one.

That host stole 66 core-seconds. On a quiet one, c8db449e then alternated with v0.7.0's servers under one simulator, for 16 s with seeds 3111 to 3113. All runs were void, and none gave a wrong answer.

| Worst lag in s (last takeover; stolen core-seconds) | v0.7.0 | Now |
|---|---|---|
| `takeover` | 13.7 (6.0; 7.6), 14.0 (6.0; 1.0), 14.0 (6.0; 0.5) | 6.7 (6.0; 1.9), 6.9 (6.0; 0.4), 6.7 (6.0; 0.4) |
| The same with the feed servers at `nice -15`, once | | 6.4 (6.1; 0.7) |
| A third of the stores, once | | 7.5 (4.9; 0.3) |

**So 6.5 s is missed by 0.2 to 0.4, and met only when the servers come first for the cores.** Heartbeats then took 72 ms. None of the changes for [ZN1](../bugs/ZN1.md) was aimed at two servers, which each capture every key. The earlier 8 to 11 s were probably their hosts'.

**With a machine for each of eight servers,** `takeover` had 6.6 s in its worst window and 6.8 at most, with the last takeover at 6.0 (one void run, seed 90413). Each server then has 20,000 regions a second.
In `zone` each has 33,000, and all were over 3 s late, with cores to spare. The suspect there is lookups again: 1,700 keys under way, at 60 ms, are 28,000 a second. With replicas 200 ms away on a very busy machine, lookups waited 2 to 3 s for their turn, and under 0.4 s with the patch, in one run each. A run of the counters with and without the patch on a fleet would settle it.

### What the lag of `tenfold` with feeds consists of

This is from the first fleet's report, and was not run again. The 860 ms were two seconds with 925 reconnects, when one feed server's machine lost 54% of its time. The other seconds had 350 to 620, as `rated-ticked` had on a fleet (290 to 720), so the map's size adds little.
A subscriber to every key waits for the slowest of all moves. By reading, that is a tick of 100 ms, a scan and a lookup, one more tick if the report has not come, and two servers' rounds of up to 75 ms. Under TLS most scans also [went through a relay](../bugs/ZN1.md#causes).

## Not built

| Option | Why not |
|---|---|
| One sum for each heir, against a listing of the map | A listing is of all 2 million regions, and a sum of all that a store owns: about 5 core-seconds a pass, and a pass would be needed every few ticks |
| One sum of all offers against all that the silent stores had | No visit at all. But an offer would stop no keys until later, one stuck region would hold every feed, and the pieces would still have to be rewritten |
| An Offer that carries the handover | An heir has no handover, and does not know where each server's keys stand. Relays of v0.7.0 also refuse a longer event |
| Claims inside the pieces | One search a visit. But claims would cut pieces, and the bounds on memory rest on their not doing so |
| A short cut for a lone heir, with a record that other visitors expand | About 3 µs less, by count, for a second copy of the rules that decide between stores |
| Deleting proofs of handover, now that reports can be asked for | 400 lines less. But each late report would hold wide feeds for three ticks, and for seconds with stores of v0.7.0 |

**So the frontier has grown again,** by about 350 lines. Nothing that was added replaces a rule: it is the same rules with fewer misses.

## A deposed store that still answers

On a fleet, `zone` lagged until the zone thawed. A feed server is lost with the zone, so the others start new keys in the middle of the takeover. The frozen stores cannot tick, but answer for what they had, and that is a claim.
Keys with two claims go only as far as each answer, so a third of the new keys were read again at every tick. On one machine eight servers took 14 cores, against 7 since, and lagged by 3 to 7 s. The fleet's standstill itself was not reproduced, and [came again](../bugs/ZN1.md) after this fix.

A claimant that ranks below the store that the map names, and has missed five of its ticks, is now no rival. Rank alone was tried first, and `TestEachAdvanceOfDisputedKeysAsksTheMapAfresh` lost a write to it.
What is left is the guard of an ordinary takeover, in which the old store makes no claim either.

## Servers that start before the map

In `tenfold` with feeds on a fleet, six servers attached in 9.5 s and two in 30 and 48. Those two had held all the keys of an empty map's shards, and been attaching by name. They dropped the keys at the first cut, but not the stores' claims to them,
nor what they wanted of each store, and either takes keys off their ticket. `Stop` now forgets both. The model shows that, and it was not run again at that size.

There, `Advance` took 0.4 cores of each server, three quarters of it in searching each zone's sorted sources. The hash table replaces that search.

## Ticks

Eight idle servers on 6,000 stores take 0.75 cores each on loopback, and took 1.3 on the fleet. Of the 0.75, a relay's 7,500 reads a second and their wake-ups are 0.33, taking 60,000 ticks from the relays 0.18, and `Advance` 0.06.
Fewer wake-ups would need stores to send their ticks on the relays' beat, which was not tried.
