# The baselines

A baseline is the first commit measured that passed a workload at full length, unmodified and not void.
Both were taken on machine A of [runs.md](runs.md), whose floor had a p99 of 1.25, 1.08 and 1.04 ms.
Latencies are the worst window's p99, in milliseconds.

| Tag | Commit | Command | Heartbeats | Lookups | Sizes | Delivery; lag | Busiest replica |
|---|---|---|---|---|---|---|---|
| `baseline` | 7d9c180 | `bench/run map` (seed 1) | 1.56 | 2.11 | 1.94 | | 2.40 cores, 628 MiB |
| | | | 1.83 | 2.24 | 2.00 | | 2.45 cores, 625 MiB |
| | | | 7.20 | 6.98 | 5.09 | | 2.36 cores, 629 MiB |
| `baseline-feeds` | 63ac6ef | `bench/run rated-ticked` (seed 2) | 2.77 | 3.26 | 2.42 | 95; 206 | 2.30 cores, 630 MiB |

**Both come late, after most of the work on speed.** Every earlier full-size run was void, because the
simulator was late ([simulator-lateness.md](../simulator/simulator-lateness.md)) or the machine was busy. So a comparison
with them shows only the last gains. The earlier ones are in each topic's own file.

`rated-ticked` failed three times at 81c0d39, just before, with 87 ms in its first window. The client's new
pacing remembered the slow round trips of the first load. 63ac6ef is the fix.

## Against the final version

On machine B, alternately, the baseline first, three times each. The final version is 99c0654 against `baseline`,
and 065f79e against `baseline-feeds`; between those two, only unused code, tests and documents changed.
The figures are the worst window's heartbeat p99 in milliseconds, and a star marks a void run.

The simulator changed too, and now disturbs the replicas less. So a row with each version's **own** simulator
compares both together. In the rows marked **same**, the final version's simulator and client drive each version's
replicas through `--endpoints`, pinned to 8 cores each.

| Workload | Simulator | Against | The baseline | Final | Medians |
|---|---|---|---|---|---|
| `map`, 30 s | own | `baseline` | 9.92\*, 4.86, 4.96 | 4.64, 4.06, 3.71 | 4.96 to 4.06 |
| `map`, 20 s | same | `baseline` | 5.38, 4.10, 3.94 | 3.90, 3.62, 3.49 | 4.10 to 3.62 |
| `rated-ticked`, 30 s | own | `baseline-feeds` | 12.54\*, 5.44\*, 4.83\* | 5.92, 4.45, 9.47\* | 5.44 to 5.92 |
| `rated`, 30 s | own | `baseline-feeds` | 20.22\*, 22.53\*, 14.59\* | 14.78\*, 13.57\*, 18.18\* | 20.22 to 14.78 |
| Ten times the rate, 20 s | same | `baseline-feeds` | 8,356\*, 8,225\*, 5,833\* | 1,884\*, 510\*, 2,146\* | 8,225 to 1,884 |

- **`map` has a slightly shorter tail**: every final run is below every run of the baseline, with either simulator.
  With the same one the gain is half a millisecond, and the ranges only just miss each other. The p50 did not improve.
- **On `rated-ticked` and `rated` no difference in heartbeats stands.** The ranges overlap, ten runs of twelve are void,
  and the figures mostly follow how long the cores waited for their host. Resolved lag fell in every run, from 205–212 ms to 189–199.
- **At ten times the rate both versions miss the limits on this machine**, by far, and every run is void. The
  final version falls about a quarter as far behind. Lookups and sizes are over 500 ms on both.
- Memory did not change.

"Ten times the rate" is `tenfold` with `cluster.regions` 4,000,000, `heartbeats.interval_s` 2 and size ranges of
up to 2 million regions: 2 million heartbeats a second.

### Every run

The lines are as in [runs.md](runs.md). `wait` is for a whole turn: its line and those under it. In the `same` runs, `MiB` and
`cpu_s` are each replica's peak and its seconds of CPU since it started.

```text
baseline  map VOID hb=2.08/9.92 lookup=2.1/8.26 size=1.86/6.5 sync=11 late=2.27 cpu=2.62 MiB=623 wait=76
          map, same pass hb=2.03/5.38 lookup=2.18/6.66 size=2/5.12 sync=7 late=1.83 MiB=624,588,592 cpu_s=59,70,65
final     map pass hb=1.82/4.64 lookup=2.08/6.02 size=1.88/4.7 sync=8 late=1.72 cpu=2.59 MiB=634 wait=7
          map, same pass hb=1.67/3.9 lookup=1.99/6.11 size=1.77/4.67 sync=5 late=1.64 MiB=622,601,595 cpu_s=54,57,62
baseline  map pass hb=1.54/4.86 lookup=1.85/6.37 size=1.54/4.38 sync=12 late=1.79 cpu=2.52 MiB=626 wait=2
          map, same pass hb=1.69/4.1 lookup=2.01/5.44 size=1.84/4.48 sync=10 late=1.42 MiB=616,590,573 cpu_s=55,59,63
final     map pass hb=1.66/4.06 lookup=1.97/5.82 size=1.73/4.22 sync=15 late=1.48 cpu=2.55 MiB=621 wait=2
          map, same pass hb=1.61/3.62 lookup=1.93/5.38 size=1.72/4.03 sync=7 late=1.52 MiB=625,600,601 cpu_s=51,55,58
baseline  map pass hb=1.47/4.96 lookup=1.82/6.08 size=1.47/4.16 sync=7 late=1.57 cpu=2.55 MiB=623 wait=2
          map, same pass hb=1.65/3.94 lookup=1.98/5.54 size=1.81/4.48 sync=5 late=1.38 MiB=610,578,601 cpu_s=54,57,64
final     map pass hb=1.63/3.71 lookup=1.96/5.7 size=1.7/4.29 sync=11 late=1.45 cpu=2.41 MiB=623 wait=2
          map, same pass hb=1.65/3.49 lookup=1.98/5.44 size=1.73/4.26 sync=4 late=1.42 MiB=622,594,587 cpu_s=53,57,60
```

```text
baseline-feeds  rated-ticked VOID hb=3.25/12.54 lookup=2.69/10.75 size=2.29/8.9 feed=101/207 sync=13 late=3.31 cpu=2.32 MiB=624 wait=162
                rated VOID hb=8.26/20.22 lookup=2.66/10.94 size=2.29/9.47 feed=97/210 sync=27 late=3.65 cpu=3.4 MiB=619 !heartbeat
                ten, same VOID hb=1540.1/8355.84 lookup=29.44/917.5 size=48.38/1695.74 sync=44 late=2293.76 MiB=2039,1152,1179 cpu_s=108,93,98 !heartbeat !lookup !size !unanswered=0.02
final           rated-ticked pass hb=2.06/5.92 lookup=2.13/6.05 size=1.9/4.86 feed=92/189 sync=14 late=1.62 cpu=2.46 MiB=624 wait=30
                rated VOID hb=7.2/14.78 lookup=2.48/7.71 size=2.14/6.69 feed=93/196 sync=16 late=2.51 cpu=3.48 MiB=633
                ten, same VOID hb=456.7/1884.16 lookup=26.37/552.96 size=26.37/614.4 sync=17 late=77.82 MiB=1963,1164,1193 cpu_s=112,87,86 !heartbeat !lookup !size !unanswered
baseline-feeds  rated-ticked VOID hb=1.74/5.44 lookup=1.92/7.36 size=1.68/4.86 feed=96/205 sync=8 late=2.29 cpu=2.64 MiB=625 wait=65
                rated VOID hb=8.64/22.53 lookup=2.85/11.84 size=2.45/10.82 feed=97/207 sync=18 late=4.02 cpu=3.35 MiB=616 !heartbeat
                ten, same VOID hb=1011.71/8224.77 lookup=27.39/663.55 size=28.16/536.58 sync=16 late=140.29 MiB=2016,1194,1163 cpu_s=107,94,97 !heartbeat !lookup !size !unanswered
final           rated-ticked pass hb=1.78/4.45 lookup=1.98/6.05 size=1.75/4.48 feed=92/193 sync=8 late=1.78 cpu=2.62 MiB=631 wait=6
                rated VOID hb=6.72/13.57 lookup=2.37/7.07 size=2.05/6.14 feed=93/196 sync=22 late=2.29 cpu=3.44 MiB=628
                ten, same VOID hb=96.26/509.95 lookup=26.75/630.78 size=19.46/684.03 sync=15 late=9.86 MiB=1943,1194,1199 cpu_s=114,82,86 !heartbeat !lookup !size !unanswered
baseline-feeds  rated-ticked VOID hb=1.77/4.83 lookup=1.94/7.97 size=1.7/4.51 feed=96/212 sync=7 late=2.66 cpu=2.74 MiB=616 wait=6
                rated VOID hb=6.85/14.59 lookup=2.27/7.42 size=2/6.18 feed=96/205 sync=15 late=2.72 cpu=3.53 MiB=630
                ten, same VOID hb=708.61/5832.7 lookup=42.75/622.59 size=41.22/716.8 sync=13 late=83.97 MiB=2003,1153,1205 cpu_s=109,94,89 !heartbeat !lookup !size !unanswered
final           rated-ticked VOID hb=3.1/9.47 lookup=2.66/8.64 size=2.24/7.52 feed=93/199 sync=11 late=2.5 cpu=2.43 MiB=624 wait=139
                rated VOID hb=7.65/18.18 lookup=2.61/9.41 size=2.22/7.58 feed=93/195 sync=34 late=2.9 cpu=3.44 MiB=629
                ten, same VOID hb=264.19/2146.3 lookup=20.99/610.3 size=26.62/540.67 sync=20 late=86.02 MiB=1942,1193,1166 cpu_s=111,85,88 !heartbeat !lookup !size !unanswered
```

No floor was taken beside these.

## Against an earlier version

`bench/run "map --duration 10"` on machine B, alternately, showed no difference beyond the noise: 5.12, 4.86 and
4.64\* for `baseline`, and 4.86, 4.99\* and 5.41\* for cb11f3c. On machine A, 079fdaf gave 3.54 and 3.26 ms on
`rated-ticked`, against the 2.77 of `baseline-feeds`.
