# Applying at `tenfold`: under half full

This continues [frozen-states.md](frozen-states.md). Changes 1 to 4 are in the product. The patches that it names are in `experiments/tenfold`.

## The problem

The leader's applying stage was 69 to 80% busy in `tenfold`, or 340 to 400 ns a report. At 80% a stall takes four times its length to work off, so the aim was under 50%.

**A third of it was reading the entry, which was meant to happen on other goroutines.** Entries were read ahead only from a backlog. In a cluster that keeps up there is none: a job
held 1.0 entries. The benchmark runs flat out, so it always had one. Reading during the commit takes the stage from 69% to about 50%, and three small changes take it to 44% in one run and 47% in another.

## How it was measured

`apply-turns.patch` has every variant in one build. They take turns of 130 ms in each replica, which times each step of an entry. So all see the same map, snapshot and noise.

    git apply experiments/tenfold/apply-turns.patch && go build ./cmd/quarry
    ./quarry sim run tenfold --duration 40 && cat /tmp/apply-stats.leader

*Full size* is **one run** of that, on 32 quiet virtual cores of an AMD EPYC, with 3.7 core-seconds stolen. Each variant had about 27 turns. An entry held 48 commands, 1,500 beats and 11 full reports.

*Replay* is the patch's `TestRecorded`. It applies the log of a real run with 4 million regions again, cut into entries of 2,100 reports, beside the index and a snapshot. Variants are drawn entry by entry.
It ran on four cores of a Xeon with a load average of 150 to 240, and no instruction counters. Its figure is the median entry's processor time.

## Where the time goes

The leader at full size, in ns a report. *Stage* is all of it, with 8 or so that no column has.

| Variant | Busy | Stage | Reading | Tables | Beats | Full reports | Publishing | Telling the core | An entry waits, µs |
|---|---|---|---|---|---|---|---|---|---|
| Before | 69% | 342 | 117 | 27 | 118 | 53 | 8 | 11 | 693 |
| 1: read during the commit | 54% | 265 | 27* | 30 | 125 | 57 | 7 | 12 | 527 |
| 2: tell the core on another goroutine | 69% | 341 | 122 | 28 | 120 | 52 | 7 | 2 | 570 |
| 1 and 2 | 50% | 245 | 18* | 28 | 126 | 55 | 8 | 2 | 419 |
| Those, and 3: fetch the stores together | 46% | 230 | 6 | **24** | 126 | 55 | 7 | 2 | 462 |
| Those, and 4a: beats a group at a time | 47% | 232 | 7 | 30 | **120** | 56 | 8 | 2 | 408 |
| Those, and 4b: fetch the history for writing | 47% | 230 | 7 | 29 | **122** | 55 | 7 | 1 | 367 |
| **1 to 4** | **44%** | 219 | 6 | 23 | 114 | 58 | 8 | 1 | 380 |
| 1 and 2, and fetching for explanations | 49% | 241 | 6 | 29 | 130 | 57 | 8 | 1 | 377 |
| 1 and 2, and fetching 8 records at a time | 49% | 239 | 8 | 29 | 129 | 56 | 7 | 1 | 464 |
| 1 and 2, on a locked thread | 47% | 235 | 9 | 28 | 123 | 56 | 8 | 2 | 514 |

\* These turns followed one without early reading. I take the excess for a fault that they showed: it resumed only once no entry was between the log and its commit, which under load is rare. Patch 1 now resumes at once.
So judge the later rows by their own column, and not against the fourth row's total.

By itself, 1 gains 77 ns as measured, and about 100 once it is running. 2 gains 9 in its own column, and nothing in the total. 3 gains 4, 4a gains 6, and 4b gains 4. Those last are near what one run can tell apart.

1 and 2 move work to other goroutines, and save no processor time. 2 also puts one more wake-up before a read that waits for an entry. What they do to the windows' p99 is not shown by this run, whose variants were mixed.

In the replay, 1 took a report from 154 ns to 75. In another replay, 1 gave 95, and still 95 with 4a, with 4b, or with 3 and 4a. With both 4a and 4b it gave 92.
Patches 1, 3 and 4 were tidied after these runs, and not timed again.

A second run at full size, of 30 s with 6.3 stolen, gave 50% and 247 ns with 1 and 2, and 47% and 233 with 1 to 4.

Separate builds also took turns, for 50 s each. One had patches 1 and 2 **and two other cures**, for giving way and for the collector, so this shows no change by itself. The unpatched runs had more stolen.

| | Applying busy | Worst window, ms | Stolen |
|---|---|---|---|
| 1d03a952 | 91%, 85%, 80% | Collapsed, 90, 55 | 314, 181, 7.7 |
| Patched | 52%, 49%, 49% | 215, 23, 15.6 | 184, 14, 1.9 |

Changes 1 to 4 and nothing else then took turns with da93f8e2, for 20 s each and while being profiled. All runs were void. The earlier build had more stolen in two pairs of three.

| Seed | Applying busy | Worst window, ms | Slow seconds, of 20 | Replicas' cores | Stolen |
|---|---|---|---|---|---|
| 9101 | 80%, then 46% | 138, then 25 | 15, then 7 | 10.4, then 11.2 | 36, then 4.9 |
| 9102 | 75%, then 41% | 35, then 13.5 | 15, then 1 | 9.8, then 10.4 | 33, then 1.2 |
| 9103 | 71%, then 41% | 59, then 11.5 | 5, then 1 | 10.6, then 10.2 | 1.3, then 4.5 |

`bench/stages/cores` gave the cores of the first patched run, in hundredths:

| | Snapshot | Size index | Applying | Reading entries | Answering | Reading loops | Reads | The rest | All |
|---|---|---|---|---|---|---|---|---|---|
| Leader | 74 | 54 | 40 | 27 | 113 | 65 | | 65 | 438 |
| A follower | 85 | 56 | 40 | 27 | | 18 | 51 | 40 | 317 |

## Four million a second

`bench/badday/twentyfold.json` ran twice for 30 s, at 7abe9435 and while being profiled. **Both runs collapsed,** and were void: their windows had 0.2 to 2.3 s, and 2.7 s to unanswered. Under 2 core-seconds were stolen.

| | Applying | Each reading loop | The size index | The simulator, in the worst second | The replicas' cores |
|---|---|---|---|---|---|
| Busy | 76%, 70% | 82%, 84% | | 1.1 s and 6.9 s late | 12.1, 11.7 |
| Cores, on the leader | 0.58, 0.49 | 0.57, 0.50 | 0.87, 0.73 | | |

Each of those stages was busy for half as long again as it had a core, and the simulator was seconds late. So I take the machine of 32 cores to be full, and these runs do not show what the replicas alone would do.
With cores of their own, applying and reading would still be over half full, and the index nearly full.

## Wrong guesses

- **That the benchmark takes 135 ns.** That was a prototype's figure. The product's took 217 in [frozen-states.md](frozen-states.md), which is what the stage now takes.
- **Each entry's fixed costs.** Publishing and the node's lock are 19 ns together. In a cluster with 100 reports to an entry, on crowded cores, the lock alone was a fifth to a half of the stage. At full size it is 3%.
- **Explaining verdicts.** Under one beat in 3,000 needs it, since `tenfold`'s late reports come before the next heartbeat. Fetching for it costs more than it saves.
- **Cold caches after each wake-up.** A locked thread gained nothing, and entries waited longer. That does not rule them out, since the thread still moves between cores.
- **Waiting for a core.** At least 279 of 331 ns were processor time.
- **One slow instruction.** A profile put 43% of `Plain` on one load from the stack. Rewriting the loop gained nothing in the replay.
- My first replay skipped empty entries. Registrations that name a position then failed, and a tenth of the reports were refused. Its figures are left out.

## The next step: beats on several goroutines

At 219 ns, 4 million reports a second would fill the stage to 88%, or 76% if splits and merges stay as they are. Beats are half of it. `apply-5-lanes.patch` is a prototype that needs no new cluster version:

1. The leader moves commands of short reports to the front of an entry, never past another of their own connection. Otherwise splits and merges would cut the beats into runs of 15 µs or so.
2. Whoever reads the entry shares those leading beats among eight lanes, by the slot that each hint names. One ID has one hint throughout an entry.
3. Each lane gets its own stretch of the history. The applying goroutine and its helpers take lanes until none is left, so a helper that starts late is not waited for.
4. A lane saves plain beats. It leaves any other, and all later ones of that slot, to be judged in order afterwards.

A short report reads and changes only its own record, as long as the totals are far from overflowing. So verdicts and snapshots are those of applying in order, whether or not a replica uses lanes.
A test compares both byte for byte, and fails if later beats of a slot are not held back.

**It does not pay.** In the replay a report took 82 ns by the clock with one helper or three, against 77 with none. But its cores were full, so helpers can seldom have come in time.
In the second run at full size, beats took 136 ns with no helper, 140 with one and 127 with three. The stage was 50%, 49% and 47% busy, and entries waited 698, 752 and 860 µs.
So four goroutines gain what patch 4 does on one. Why was not traced. I suppose that helpers start too late for 220 µs of work, and did not count the lanes that they took.

It still waits for a helper that loses its core within a lane. Beats that it leaves are not fetched together, and are searched for in a list, so a takeover would be slower.

## What is left

- **A full report takes 7 µs,** which is a quarter of the stage for 0.7% of the reports. The replay's profile is flat: surveying, evicting and inserting the key each take a twelfth to a fifth.
- **A beat takes 114 ns,** against about 30 for fetching its record. Records of 88 bytes span 2.25 cache lines, and their former states take 1.5 more. The copy for the history was 7% of applying in the replay.
- **The tables take 0.7 µs a command,** mostly to find the store and mark it as heard.
- Followers were not measured at full size, nor was a run without a snapshot.
