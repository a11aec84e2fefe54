# Every run

The runs behind [performance.md](../../docs/performance.md), in order on each machine, the failed and void ones
too. Runs on a fleet are in [fleet.md](fleet.md), and those beside etcd in [peers.md](peers.md). Trials on a
machine that was doing other work are in each topic's own file.

A line is what `bench/run` prints for the words that begin it. `hb`, `lookup` and `size` are the p50 and the
worst window's p99, and `feed` the p99 of delivery and of resolved lag. `sync` is the slowest disk sync (5 s
when a replica was frozen in one), and `late` the simulator's own p99 lateness. All are in milliseconds. `cpu`
and `MiB` are the busiest and the largest replica's, and `!` marks a limit that was missed. `wait` is the seconds
that the virtual cores, together, waited for their host. No count of the product's wrong or lost answers was above 0.

## Machine A: 32 Intel Xeon cores

The floor was taken before these runs: p99 1.25, 1.08 and 1.04 ms.

At 7d9c180:

```text
map pass hb=0.86/1.56 lookup=1.29/2.11 size=1.07/1.94 sync=7 late=0.37 cpu=2.4 MiB=628
faults pass hb=1.18/13.89 lookup=1.69/9.09 size=1.29/6.05 feed=101/257 sync=4999 late=0.53 cpu=1.88 MiB=635 elections=7 pauses=43,411,412,49,16,9,9,12,2049
routers VOID hb=1.18/6.5 lookup=2.27/10.75 size=1.22/4.51 sync=25 late=2.06 cpu=3.4 MiB=687 !lookup_p99_ms=10.75
map pass hb=0.97/1.83 lookup=1.34/2.24 size=1.08/2 sync=7 late=0.39 cpu=2.45 MiB=625
map pass hb=1/7.2 lookup=1.38/6.98 size=1.1/5.09 sync=9 late=0.73 cpu=2.36 MiB=629
```

At 81c0d39, whose client remembered the first load's slow round trips, and so held back the first second's
reports. A run of `rated` was stopped after 50 s and has no figures.

```text
rated-ticked FAIL hb=1.08/87.04 lookup=1.42/3.73 size=1.1/2.83 feed=95/206 sync=8 late=0.46 cpu=2.32 MiB=628 !heartbeat_p99_ms=87.04
rated-ticked FAIL hb=1.07/86.53 lookup=1.43/7.39 size=1.11/4.64 feed=96/207 sync=15 late=0.73 cpu=2.34 MiB=632 !heartbeat_p99_ms=86.53
rated-ticked FAIL hb=1.02/86.53 lookup=1.4/2.86 size=1.1/2.35 feed=95/208 sync=8 late=0.43 cpu=2.28 MiB=631 !heartbeat_p99_ms=86.53
```

At 63ac6ef, which fixes that:

```text
rated-ticked pass hb=1.06/2.77 lookup=1.42/3.26 size=1.11/2.42 feed=95/206 sync=8 late=0.45 cpu=2.3 MiB=630
rated pass hb=4.86/9.09 lookup=1.52/4.05 size=1.18/2.85 feed=95/208 sync=11 late=0.72 cpu=2.89 MiB=630
faults --seed 1007 pass hb=1.25/4.58 lookup=1.73/4.45 size=1.37/3.41 feed=100/259 sync=4999 late=0.5 cpu=1.95 MiB=639 elections=7 pauses=56,457,420,13,12,11,7,13,2368
```

At 079fdaf. The five replicas missed in the window of the wipe ([simulator-checks.md](../simulator/simulator-checks.md)).

```text
faults --seed 2007 pass hb=1.26/10.18 lookup=1.74/7.97 size=1.38/5.63 feed=102/255 sync=5004 late=0.58 cpu=1.92 MiB=633 elections=7 pauses=47,482,402,26,17,9,7,9,2085
faults replicas=5 FAIL hb=1.48/20.61 lookup=1.94/6.08 size=1.89/4.51 feed=100/258 sync=4999 late=0.74 cpu=2.02 MiB=622 elections=7 pauses=54,487,405,88,29,7,13,17,3883 !heartbeat_p99_ms=20.61
rated-ticked pass hb=1.06/3.54 lookup=1.44/3.44 size=1.12/2.61 feed=96/208 sync=15 late=0.48 cpu=2.28 MiB=632
rated-ticked pass hb=1.06/3.26 lookup=1.42/3.02 size=1.12/2.53 feed=95/205 sync=14 late=0.46 cpu=2.31 MiB=634
rated pass hb=4.96/10.18 lookup=1.56/4.7 size=1.21/3.12 feed=95/205 sync=11 late=0.79 cpu=2.92 MiB=628
fanout pass hb=1.11/3.52 lookup=1.47/3.78 size=1.14/2.83 feed=99/215 sync=12 late=0.6 cpu=2.3 MiB=630
firehose VOID hb=1.3/5.89 lookup=1.56/5.6 size=1.22/4.19 feed=100/250 sync=9 late=2.02 cpu=1.95 MiB=630
```

At 5c022b1, where a wipe no longer deletes files during the run. The three after `map` are `bench/secured 1 map --duration 10`.
A 10-second run with 2 million quiet regions, one write a second and one subscriber also passed; its one feed server used 0.20 cores.

```text
faults replicas=5 pass hb=1.48/7.94 lookup=1.94/6.43 size=1.87/4.61 feed=104/261 sync=5000 late=0.76 cpu=2.03 MiB=629 elections=7 pauses=39,479,421,11,14,6,8,20,3355
map (binary outside the checkout) pass hb=0.97/1.93 lookup=1.35/2.32 size=1.09/2.03 sync=8 late=0.39 cpu=2.37 MiB=624
plain pass hb=1.02/2.38 lookup=1.38/2.4 size=1.1/2.11 sync=7 late=0.4 cpu=2.48 MiB=627 http_answers=0
tls pass hb=1.1/2.18 lookup=1.43/2.59 size=1.11/2.29 sync=9 late=0.41 cpu=2.67 MiB=676 http_answers=0
watched pass hb=1.07/2.04 lookup=1.42/2.45 size=1.14/2.32 sync=6 late=0.41 cpu=2.66 MiB=676 http_answers=76
```

### After the work on `tenfold`

The runs made while tuning are in [tenfold.md](../requests/tenfold.md) and [simulator-lateness.md](../simulator/simulator-lateness.md). First the
workloads of `bench/wide`, at 065f79e:

```text
bench/wide/aligned-bursts.json pass hb=5.02/8.83 lookup=1.25/2.13 size=1.09/1.64 sync=6 late=0.38 cpu=1.57 MiB=219
bench/wide/five-replicas.json pass hb=1.11/1.93 lookup=1.32/2.34 size=1.09/1.82 sync=5 late=0.39 cpu=2.8 MiB=214
bench/wide/hot-range.json pass hb=1.04/3.02 lookup=1.34/2.83 size=1.1/2.16 feed=37/107 sync=8 late=0.45 cpu=1.75 MiB=221
bench/wide/huge-batches.json VOID hb=0.86/5.89 lookup=17.02/33.79 size=1.07/1.62 sync=7 late=2.64 cpu=2.06 MiB=243 !lookup_p99_ms=33.79
bench/wide/long-keys.json pass hb=0.86/1.79 lookup=1.29/2.75 size=1.07/1.66 sync=19 late=0.6 cpu=1.68 MiB=810
bench/wide/mass-reconnect.json VOID hb=0.88/2.67 lookup=1.26/149.5 size=1.07/1.76 feed=92/199 sync=9 late=78.85 cpu=1.69 MiB=244 pauses=9,1995 !lookup_p99_ms=149.5
bench/wide/ordered-inserts.json pass hb=0.87/2.18 lookup=1.21/1.99 size=1.07/1.46 sync=6 late=0.58 cpu=1.82 MiB=202
bench/wide/thousand-regions.json pass hb=3.54/7.23 lookup=1.24/2.05 size=1.09/1.54 sync=5 late=0.36 cpu=1.34 MiB=99
bench/wide/uneven-stores.json VOID hb=2.14/13.38 lookup=1.21/1.98 size=1.07/1.54 sync=4 late=11.97 cpu=1.56 MiB=201
```

Then the published set, under each commit. The commits differ only in fixes to elections, recovery and snapshots, which the
[independent check](../checking/independent-check.md) found meanwhile. The floor's p99 was 1.29, 1.34 and 1.24 ms before (the first with a p99.9 of
17 ms), and 1.20, 1.39 and 1.35 near the end. A stray process probably used one core from the second `firehose` to the
third `map`. One more run of `tenfold`, at 1535c4e, has no figures: other files had filled the disk, and a replica stopped.
*Half of tenfold* halves its regions, stores, splits, merges and moves, and lasts 60 s.

```text
# 028df9f
tenfold VOID hb=3.18/38.66 lookup=2.38/27.9 size=2.34/26.37 sync=12 late=4.83 cpu=3.79 MiB=5631 !heartbeat_p99_ms=38.66 !lookup_p99_ms=27.9 !size_p99_ms=26.37
faults pass hb=1.25/3.02 lookup=1.74/4.35 size=1.38/3.54 feed=97/234 sync=4999 late=0.44 cpu=2 MiB=630 elections=7 pauses=59,237,242,9,8,9,8,14,2472
rated pass hb=4.99/9.09 lookup=1.58/3.54 size=1.23/3.09 feed=91/190 sync=33 late=0.63 cpu=2.89 MiB=640
routers VOID hb=1.44/4.96 lookup=2.03/14.85 size=1.63/13.25 sync=21 late=2.14 cpu=3.59 MiB=664 !lookup_p99_ms=14.85
firehose pass hb=1.33/5.06 lookup=1.58/4.64 size=1.25/3.84 feed=108/227 sync=14 late=1.8 cpu=2 MiB=625
map pass hb=0.94/5.66 lookup=1.32/2.19 size=1.08/1.94 sync=11 late=0.39 cpu=2.34 MiB=632
fanout pass hb=1.1/2.34 lookup=1.46/2.94 size=1.14/2.46 feed=92/196 sync=14 late=0.49 cpu=2.13 MiB=634
rated-ticked pass hb=1.01/1.98 lookup=1.38/2.64 size=1.1/2.3 feed=91/193 sync=12 late=0.41 cpu=2.31 MiB=636
# 69c443c
faults tick_ms=0 pass hb=5.12/9.92 lookup=1.86/4.64 size=1.62/4.13 feed=99/230 sync=4999 late=0.56 cpu=2.48 MiB=630 elections=7 pauses=61,250,258,12,9,23,9,9,2730
tenfold VOID hb=2.78/14.85 lookup=2.16/12.03 size=2.02/13.76 sync=16 late=3.98 cpu=3.66 MiB=5548
rated pass hb=4.99/9.34 lookup=1.58/3.94 size=1.23/3.02 feed=91/193 sync=34 late=0.63 cpu=2.84 MiB=641
routers FAIL hb=1.4/4.26 lookup=1.93/10.3 size=1.48/6.88 sync=30 late=1.7 cpu=3.4 MiB=658 !lookup_p99_ms=10.3
firehose VOID hb=1.5/8.38 lookup=1.69/6.02 size=1.32/4.8 feed=118/244 sync=26 late=3.22 cpu=1.94 MiB=627
map pass hb=0.92/1.69 lookup=1.32/2.24 size=1.08/1.94 sync=15 late=0.39 cpu=2.29 MiB=633
fanout pass hb=1.08/2.94 lookup=1.46/3.82 size=1.14/3.1 feed=97/199 sync=14 late=0.5 cpu=2.05 MiB=635
rated-ticked pass hb=1.02/2.16 lookup=1.39/2.77 size=1.1/2.61 feed=91/195 sync=23 late=0.43 cpu=2.28 MiB=635
# 87fea7b
map pass hb=0.92/1.74 lookup=1.31/2.26 size=1.07/1.94 sync=5 late=0.39 cpu=2.34 MiB=631
# 1535c4e
map pass hb=1.01/1.73 lookup=1.38/2.32 size=1.09/2.08 sync=6 late=0.4 cpu=2.38 MiB=640
faults pass hb=1.27/8.38 lookup=1.76/4.7 size=1.47/3.41 feed=98/238 sync=4999 late=0.44 cpu=1.91 MiB=625 elections=7 pauses=48,247,238,20,16,15,9,17,3489
rated pass hb=4.93/9.09 lookup=1.54/3.86 size=1.21/2.99 feed=91/193 sync=21 late=0.59 cpu=2.82 MiB=640
routers pass hb=1.38/5.06 lookup=1.94/9.15 size=1.47/6.05 sync=27 late=1.51 cpu=3.51 MiB=662
firehose VOID hb=1.48/6.14 lookup=1.66/5.18 size=1.29/4.35 feed=105/242 sync=28 late=2.19 cpu=1.92 MiB=631
map size_clients=0 --duration 20 pass hb=0.98/1.69 lookup=1.36/2.29 size=0/0 sync=5 late=0.4 cpu=2.35 MiB=635
map size_clients=50 --duration 20 pass hb=0.98/1.77 lookup=1.38/2.34 size=1.08/1.9 sync=5 late=0.4 cpu=2.63 MiB=623
map size_clients=0 --duration 20 pass hb=0.92/1.62 lookup=1.32/2.16 size=0/0 sync=4 late=0.38 cpu=2.35 MiB=628
map size_clients=50 --duration 20 pass hb=1.01/1.91 lookup=1.39/2.46 size=1.08/1.98 sync=7 late=0.41 cpu=2.56 MiB=626
map size_clients=0 --duration 20 pass hb=0.93/1.62 lookup=1.34/2.22 size=0/0 sync=7 late=0.39 cpu=2.21 MiB=621
map size_clients=50 --duration 20 pass hb=1/1.76 lookup=1.38/2.34 size=1.08/1.94 sync=6 late=0.4 cpu=2.68 MiB=625
half of tenfold pass hb=1.51/3.98 lookup=1.57/4.77 size=1.23/3.5 sync=15 late=0.71 cpu=2.97 MiB=2583
fanout pass hb=1.17/2.34 lookup=1.51/2.99 size=1.17/2.58 feed=92/199 sync=6 late=0.53 cpu=2.16 MiB=634
rated-ticked pass hb=1.06/2.06 lookup=1.42/2.78 size=1.11/2.38 feed=91/193 sync=18 late=0.43 cpu=2.28 MiB=629
tenfold VOID hb=4.45/220.16 lookup=3.22/147.46 size=3.07/202.75 sync=30 late=7.78 cpu=3.84 MiB=5854 !heartbeat_p99_ms=220.16 !lookup_p99_ms=147.46 !size_p99_ms=202.75
```

The last `tenfold` began just after 49 GB had been deleted from the disk. Whether that mattered is not known.

## Machine B: 32 AMD EPYC cores

Each set had a fresh virtual machine, on a host shared with other tenants. The floor was taken after a set
only where it says so.

**cc19164 and 30c74b7**, floor p99 2.91, 2.56, 2.38. All six runs were void, with the routers 12 to 19 ms late.
`map` at the first had heartbeat p99s of 5.89, 5.02 and 6.46, and lookup p99s of 28.5, 27.8 and 26.4.
`rated-ticked` at the second had heartbeat p99s of 6.37, 5.76 and 9.79.

**a656038**, with profiling, floor p99 2.26, 2.10, 2.25. System calls were 33 to 58% of the busiest replica's time.

```text
map --duration 20 VOID hb=1.74/5.89 lookup=1.96/7.3 size=1.7/6.14 sync=8 late=2.32 cpu=2.64 MiB=607 wait=11
rated --duration 20 VOID hb=11.78/31.23 lookup=4.42/22.14 size=3.46/15.42 feed=124/221 sync=28 late=7.01 cpu=3.03 MiB=607 wait=112 !heartbeat !lookup
routers --duration 40 VOID hb=7.97/134.14 lookup=135.17/905.22 size=5.47/444.42 sync=53 late=182.27 cpu=3.27 MiB=868 wait=129 !heartbeat !lookup !size !unanswered
fanout --duration 20 VOID hb=1.92/6.75 lookup=2.13/8.51 size=1.88/6.21 feed=105/206 sync=12 late=3.1 cpu=2.48 MiB=619 wait=2
firehose --duration 20 VOID hb=2.9/15.3 lookup=2.5/11.14 size=2.02/8.26 feed=152/403 sync=15 late=9.6 cpu=2.31 MiB=609 wait=1
```

**7d9c180**, 10 s each, no floor, trying other sizes of router process (calls a second by processors). The host
was overloaded, so the set says nothing of those. It does show that `routers` collapses when starved: 69,000
keys a second were answered, of 300,000.

```text
15000x2 (shipped) map VOID hb=7.07/21.38 lookup=4.93/22.53 size=3.9/18.18 sync=31 late=7.74 cpu=2.2 MiB=617 wait=154 !heartbeat !lookup
7500x2 map VOID hb=18.69/63.74 lookup=12.61/81.92 size=10.43/63.49 sync=37 late=28.54 cpu=1.77 MiB=624 wait=208 !heartbeat !lookup !size
7500x1 map VOID hb=100.35/370.69 lookup=78.34/389.12 size=75.26/407.55 sync=143 late=251.9 cpu=1.48 MiB=666 wait=275 !heartbeat !lookup !size
15000x1 map VOID hb=24.19/70.14 lookup=17.66/93.7 size=12.03/78.85 sync=43 late=51.46 cpu=1.66 MiB=614 wait=308 !heartbeat !lookup !size
7500x1 firehose --store-hosts 16 VOID hb=335.87/790.53 lookup=288.77/1409.02 size=193.54/1163.26 feed=14221/9306 sync=147 late=733.18 cpu=1.18 MiB=699 wait=523 !heartbeat !lookup !size !delivery !lag !unanswered=0.03
15000x1 routers VOID hb=638.98/1122.3 lookup=inf/inf size=385.02/3997.7 sync=37 late=1343.49 cpu=2.66 MiB=791 wait=169 !heartbeat !lookup !size !unanswered=0.9
```

**81c0d39**, full length, floor p99 2.20, 2.37, 2.26 before and 1.97, 2.03, 2.00 after. Each worst heartbeat
window is the first, from that commit's bug; the worst of the others were 27, 6.3 and 23 ms. `tenfold` was void
with no figures: a store host was killed from outside, perhaps for lack of memory.

```text
routers VOID hb=3.17/101.38 lookup=24.45/481.28 size=2.98/188.42 sync=47 late=116.74 cpu=3.74 MiB=752 wait=9 !heartbeat !lookup !size
fanout VOID hb=2/91.14 lookup=2.16/8.77 size=1.94/6.27 feed=109/219 sync=20 late=2.83 cpu=2.59 MiB=627 wait=9 !heartbeat
firehose VOID hb=3.65/93.18 lookup=2.66/23.3 size=2.1/10.3 feed=354/954 sync=20 late=14.66 cpu=2.23 MiB=628 wait=4 !heartbeat !lookup !delivery !lag
```

**63ac6ef**, 10 s each, floor p99 2.21, 2.21, 2.41. The designs of the wire, on `rated`:

```text
product VOID hb=7.46/16.13 lookup=2.45/8.38 size=2.18/7.04 feed=96/203 sync=14 late=3.09 cpu=3.52 MiB=614
whole VOID hb=8.51/20.74 lookup=2.78/11.46 size=2.43/9.47 feed=96/206 sync=20 late=3.36 cpu=3.7 MiB=625 !heartbeat_p99_ms=20.74
grpc VOID hb=22.27/56.32 lookup=8.51/32.13 size=8.58/34.56 feed=101/268 sync=24 late=7.84 cpu=5.22 MiB=670 !heartbeat_p99_ms=56.32 !lookup_p99_ms=32.13 !size_p99_ms=34.56
gather VOID hb=7.36/15.74 lookup=2.51/10.37 size=2.18/7.9 feed=96/202 sync=15 late=3.02 cpu=3.39 MiB=697
```

The rows for `index` and `inline-sums` in [`sizes.csv`](../../bench/results/sizes.csv) are from this set too. Its
scanning designs are below, in the same columns. They were run again in the next set, since each replica's trial
reads asked for the whole keyspace, which kept them scanning even with no client.

```text
snapshot-scan,0,397.31,239.62,0,0,0,3.28,1122,true
chunked-scan,0,6.3,1.98,0,0,0,3.58,488,true
locked-scan,0,692.22,475.14,0,0,0,2.72,545,true
snapshot-scan,4,471.04,305.15,851.97,19.7,0,3.68,1126,true
chunked-scan,4,7.52,1.87,1012.04,5.3,45,5.12,478,true
locked-scan,4,884.74,495.62,2647.68,3.7,0,3.23,509,true
snapshot-scan,50,1327.1,962.56,4145.15,51.3,0,3.62,1086,true
chunked-scan,50,630.78,7.17,11140.29,10.5,22,5.25,529,true
locked-scan,50,3342.34,1466.37,inf,10.3,0,5.06,526,true
```

**cb11f3c**, `map` for 10 s each, floor p99 2.44, 2.46, 2.32: the scanning designs of `sizes.csv`, during which the
cores waited 74 s for their host, then these. The first three are `bench/secured`, and `baseline` is 7d9c180.

```text
plain VOID hb=1.67/5.15 lookup=1.92/6.59 size=1.71/5.15 sync=7 late=2.14 cpu=2.71 MiB=633
tls VOID hb=2.08/6.21 lookup=2.1/6.85 size=1.9/5.34 sync=10 late=2.22 cpu=3.04 MiB=682
watched VOID hb=1.65/5.09 lookup=1.91/7.2 size=1.66/4.96 sync=11 late=2.53 cpu=2.87 MiB=680 http_answers=90
map size_clients=0 VOID hb=1.66/4.7 lookup=1.91/6.5 size=0/0 sync=7 late=2.24 cpu=2.63 MiB=620
map size_clients=50 VOID hb=1.62/4.74 lookup=1.9/5.92 size=1.7/3.63 sync=7 late=2.05 cpu=2.98 MiB=615
map size_clients=0 pass hb=1.5/4.19 lookup=1.85/5.92 size=0/0 sync=6 late=1.98 cpu=2.56 MiB=623
map size_clients=50 pass hb=1.66/4.9 lookup=1.92/6.27 size=1.7/3.6 sync=8 late=1.83 cpu=3.03 MiB=619
map size_clients=0 pass hb=1.57/3.81 lookup=1.87/5.57 size=0/0 sync=7 late=1.69 cpu=2.5 MiB=612
map size_clients=50 VOID hb=1.62/4.64 lookup=1.9/6.34 size=1.67/3.6 sync=9 late=2.02 cpu=3.03 MiB=605
baseline map pass hb=1.62/5.12 lookup=1.88/6.14 size=1.62/4.54 sync=6 late=1.98 cpu=2.69 MiB=620
map pass hb=1.58/4.86 lookup=1.86/6.18 size=1.56/4.29 sync=7 late=1.72 cpu=2.62 MiB=618
baseline map pass hb=1.65/4.86 lookup=1.9/6.34 size=1.65/4.22 sync=7 late=1.89 cpu=2.73 MiB=611
map VOID hb=1.72/4.99 lookup=1.94/7.3 size=1.73/4.8 sync=7 late=2.83 cpu=2.8 MiB=613
baseline map VOID hb=1.65/4.64 lookup=1.91/7.39 size=1.68/4.51 sync=7 late=3.3 cpu=2.64 MiB=616
map VOID hb=1.7/5.41 lookup=1.94/7.17 size=1.7/4.93 sync=7 late=2.88 cpu=2.73 MiB=617
```

## Machine C: 32 AMD EPYC cores

All at ac3ebb3's product. Floor p99 was 1.35, 1.41 and 1.34 ms before the runs of [gateways.md](../requests/gateways.md). This one came after them, as a rehearsal for the fleet. Its first load took 131 s, against 78 in the
first full run below, so the machine's speed drifts here too:

```text
tenfold --duration 40 VOID hb=8.96/266.24 lookup=5.12/93.18 size=5.06/119.81 sync=16 late=7.1 cpu=4.2 MiB=5818 !heartbeat_p99_ms=266.24 !lookup_p99_ms=93.18 !size_p99_ms=119.81
```

Then, after the last fix, with floor p99 1.35, 1.47 and 1.51 before and 1.23, 1.21 and 1.08 after:

```text
map pass hb=1.1/2.1 lookup=1.45/2.59 size=1.11/2.27 sync=12 late=0.41 cpu=2.76 MiB=631
rated pass hb=4.96/10.3 lookup=1.51/4.7 size=1.18/3.97 feed=92/193 sync=15 late=0.74 cpu=3.16 MiB=642
faults pass hb=1.37/4.26 lookup=1.86/5.5 size=1.62/5.54 feed=98/228 sync=4999 late=0.58 cpu=2.18 MiB=625 elections=7 pauses=109,246,242,6,23,4,9,13,3029
rated-ticked pass hb=1.22/2.69 lookup=1.55/3.44 size=1.19/3.04 feed=91/189 sync=15 late=0.54 cpu=2.53 MiB=635
routers VOID hb=1.23/5.25 lookup=1.74/12.86 size=1.31/8.26 sync=22 late=2.16 cpu=3.4 MiB=674 !lookup_p99_ms=12.86
fanout pass hb=1.01/2.08 lookup=1.4/2.75 size=1.11/2.46 feed=92/195 sync=7 late=0.45 cpu=2.34 MiB=630
firehose VOID hb=1.82/10.94 lookup=1.86/7.9 size=1.5/6.53 feed=118/253 sync=19 late=4.8 cpu=2.1 MiB=627
map pass hb=0.86/1.63 lookup=1.28/2.19 size=1.06/1.92 sync=8 late=0.36 cpu=2.43 MiB=634
rated pass hb=4.93/9.79 lookup=1.5/4.29 size=1.18/3.6 feed=91/195 sync=10 late=0.67 cpu=3.12 MiB=644
routers VOID hb=1.24/5.63 lookup=1.63/16.77 size=1.28/12.03 sync=26 late=2.93 cpu=3.49 MiB=654 !lookup_p99_ms=16.77
faults tick_ms=0 pass hb=4.74/8.77 lookup=1.61/3.38 size=1.22/3.12 feed=95/245 sync=5000 late=0.43 cpu=2.75 MiB=627 elections=7 pauses=50,247,251,7,7,12,9,5,2505
map pass hb=0.7/1.29 lookup=1.18/1.94 size=1.06/1.71 sync=6 late=0.35 cpu=2.23 MiB=629
rated pass hb=4.48/8 lookup=1.3/2.61 size=1.08/2.27 feed=91/196 sync=29 late=0.41 cpu=2.99 MiB=636
routers pass hb=0.94/2.51 lookup=1.51/4.96 size=1.15/3.76 sync=35 late=0.87 cpu=3.33 MiB=661
faults replicas=5 pass hb=1.16/2.72 lookup=1.7/3.86 size=1.39/3.41 feed=94/231 sync=4999 late=0.47 cpu=2.1 MiB=622 elections=7 pauses=46,242,239,4,7,6,6,8,2026
half of tenfold pass hb=1.15/2.93 lookup=1.37/3.39 size=1.11/2.9 sync=8 late=0.46 cpu=2.92 MiB=2564
tenfold pass hb=2.01/9.02 lookup=1.74/8.19 size=1.6/7.71 sync=14 late=1.66 cpu=3.76 MiB=5549
bench/wide/aligned-bursts.json pass hb=4.61/8.19 lookup=1.11/1.88 size=1.07/1.5 sync=4 late=0.33 cpu=1.45 MiB=218
bench/wide/five-replicas.json pass hb=0.8/1.49 lookup=1.14/1.93 size=1.06/1.53 sync=2 late=0.34 cpu=2.54 MiB=222
bench/wide/hot-range.json pass hb=0.74/1.74 lookup=1.13/1.94 size=1.06/1.47 feed=37/106 sync=5 late=0.35 cpu=1.64 MiB=219
bench/wide/huge-batches.json FAIL hb=0.62/3.6 lookup=11.58/25.6 size=1.05/1.4 sync=6 late=1.49 cpu=1.72 MiB=244 !lookup_p99_ms=25.6
bench/wide/long-keys.json pass hb=0.65/1.34 lookup=1.15/1.97 size=1.06/1.43 sync=5 late=0.39 cpu=1.6 MiB=756
bench/wide/mass-reconnect.json pass hb=0.69/1.95 lookup=1.12/1.89 size=1.06/1.46 feed=92/207 sync=7 late=0.35 cpu=1.58 MiB=240 pauses=5,1995
bench/wide/ordered-inserts.json pass hb=0.69/1.57 lookup=1.09/1.8 size=1.05/1.36 sync=6 late=0.39 cpu=1.68 MiB=207
bench/wide/thousand-regions.json pass hb=3.36/6.98 lookup=1.09/1.87 size=1.1/1.52 sync=3 late=0.33 cpu=0.99 MiB=98
bench/wide/uneven-stores.json VOID hb=1.46/8.58 lookup=1.1/1.86 size=1.06/1.46 sync=3 late=7.2 cpu=1.53 MiB=199
```

And with 1.07, 1.05 and 1.08 after:

```text
tenfold pass hb=2.04/7.71 lookup=1.79/8.51 size=1.69/7.36 sync=12 late=1.66 cpu=3.74 MiB=5388
rated-ticked pass hb=0.89/1.7 lookup=1.3/2.45 size=1.07/2.1 feed=91/189 sync=7 late=0.38 cpu=2.2 MiB=636
map size_clients=0 --duration 20 pass hb=0.77/1.34 lookup=1.21/1.99 size=0/0 sync=6 late=0.35 cpu=2.36 MiB=628
map size_clients=50 --duration 20 pass hb=0.87/1.54 lookup=1.3/2.18 size=1.06/1.71 sync=6 late=0.37 cpu=2.88 MiB=629
```

These are `tenfold`'s first passes. The earlier version was not run on C, so how much is the machine and how much the [simulator's changes](../simulator/simulator-lateness.md) is not known.

### Did gateways cost the direct path anything?

`rated` for 20 s on B, alternately, without gateways. All six were void. The newer commit was worse in two pairs and level in the third, and in each pair its cores waited longer for their host, so this shows no
difference that can be trusted, in either direction.

| Commit | Heartbeat p50 | p99 | `wait` | Processor seconds |
|---|---|---|---|---|
| 27a43ed | 8.9, 9.0, 8.4 | 32, 35, 25 | 41, 42, 21 | 673, 623, 634 |
| ac3ebb3 | 10.1, 9.7, 8.6 | 46, 38, 25 | 73, 65, 31 | 601, 601, 626 |

## Elsewhere

The final version against the baselines is in [baseline.md](baseline.md), and the later runs of the trade-offs in their own files.
