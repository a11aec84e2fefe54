# Runs after the feeds and the request path were rebuilt

Machine D is virtual, with 32 AMD EPYC cores on a shared host. Its floor was a p99 of 2.2 to 2.7 ms, taken once, between
the runs, against 1.05 to 1.51 on C. No run got more than about 24 cores of work from it, which is what `rated` asks for
there. So 8bd4cbb's `rated` and `firehose` are void on D too, and miss their limits. Two requests for separate machines
were refused, so the set could not be repeated on a quieter one. No run lost or gave a wrong answer.

## What the runs found

| Seen | Cause | Change |
|---|---|---|
| After an 8 s pause, heartbeats stayed 2 to 7 s behind with the applier a quarter busy | By reading: each step of the fair queue was its own log entry, so commits ran out | Steps share entries. A test counts them; the paused run was not repeated |
| `firehose`: resolved timestamps stood still | Holds each looked up their piece among two million, for half of the capture's lock. Live events were then always behind, and scans got one step a turn, fewer than regions moved | Holds take the commits' fast path, and scans get 3 ms. Delivery p99 went from 4 to 23 s to 418 ms |
| `rated`: followers took 300 MiB and 0.7 cores more than before | 3,000 clients each listed the feed servers once a second | One listing for 10 to 20 checks. The cores came back, and only a quarter of the memory |
| `faults`: lag of 1.2 to 4 s, six seconds after a feed server's restart | That change left clients with a list from before the restart, which called the server caught up | A move needs a fresh list |

Wrong guesses: that the last of these was load shedding to a cold server (872e753 mends that, and changed nothing
here); and that `rated` was void because each store host used a whole core (14 hosts were no better than 8).

## Still missed

- `rated` is slower than at 8bd4cbb. Alternately on a machine like D, 30 s each: heartbeat p99 14.7, 13.8 and 12.3 ms
  against 18.3, 16.8 and 17.4 at 872e753, with 623 to 635 MiB against 868 to 903. All but the 12.3 were void. Each ran
  its own simulator, and the new one does more: every subscriber is a client of its own, and watches are checked.
  At f13e029, before either redesign, 40 s each: 16.5, 28.0 and 18.8 against 30.9, 24.3 and 18.3, all void.
- `takeover`: the lag is 9.7 s against 8, because one goroutine takes up 400,000 regions at about 13 µs each. A fifth of that
  is finding where each offered range stands, which a recent lower bound could replace. Heartbeats miss in the
  same seconds in which the store hosts are up to 160 ms late.
- `crowd`: light lookups wait 3 s for four seconds from the eviction on, which alone costs them 2 ms. Not diagnosed.
- `routers` collapses: during the 300,000 single lookups a second, 11% of the run's lookups were late or unanswered, and the
  backlog took ten seconds more to clear. The machine was full, and 8bd4cbb was not run beside it, but
  [read-budget.md](../requests/read-budget.md) has loaded runs in which the code before the budget did far better. Not diagnosed.
- `fanout`: the lag grew to 4.7 s over the first seven seconds, and was about 200 ms after them. Not diagnosed.
- `tenfold` and the stores on plain gRPC have no run on a quiet machine since the redesigns. [crowd.md](../requests/crowd.md) has
  loaded runs in which `tenfold` was worse than before.

## Every run on D, in order

Latencies are the median and the worst window's p99, in ms; `feed` is delivery and resolved lag. Seeds are the files'.

```text
before fb96e07 firehose --duration 12: VOID hb=5.25/38.4 lookup=5.31/42.24 size=3.01/28.54 feed=23069/10879 sync=49 late=20.74 cpu=2.1 MiB=923 !heartbeat_p99_ms=38.4 !lookup_p99_ms=42.24 !size_p99_ms=28.54 !delivery_p99_ms=23068.67 !resolved_lag_p99_ms=10878.98
before fb96e07 firehose --duration 10: VOID hb=3.34/16.51 lookup=3.7/26.37 size=2.51/18.94 feed=3916/4653 sync=26 late=11.07 cpu=2.48 MiB=837 !lookup_p99_ms=26.37 !delivery_p99_ms=3915.78 !resolved_lag_p99_ms=4653.06
8bd4cbb firehose --duration 12: VOID hb=3.22/16.32 lookup=2.61/14.08 size=2.02/9.02 feed=336/639 sync=11 late=12.1 cpu=2.39 MiB=619 !delivery_p99_ms=335.87 !resolved_lag_p99_ms=638.98
fb96e07 rated --duration 20: VOID hb=8.7/25.09 lookup=3.2/48.13 size=2.38/13.12 feed=176/299 sync=28 late=29.06 cpu=3.44 MiB=937 !heartbeat_p99_ms=25.09 !lookup_p99_ms=48.13
fb96e07 takeover --duration 45: VOID hb=2.61/81.41 lookup=2.69/52.99 size=2.26/27.39 feed=4555/10551 sync=28 late=13.7 cpu=2.89 MiB=973 pauses=32 !heartbeat_p99_ms=81.41 !lookup_p99_ms=52.99 !size_p99_ms=27.39 !resolved_lag_p99_ms=10551.3
8bd4cbb rated --duration 15: VOID hb=11.2/25.47 lookup=4.26/14.98 size=3.39/13.44 feed=98/208 sync=24 late=6.18 cpu=3.2 MiB=622 !heartbeat_p99_ms=25.47
f8b8563 rated --duration 15: VOID hb=9.41/29.18 lookup=3.41/30.21 size=2.8/13.95 feed=257/346 sync=26 late=10.37 cpu=3.53 MiB=894 !heartbeat_p99_ms=29.18 !lookup_p99_ms=30.21 !delivery_p99_ms=257.02
f8b8563 map --duration 15: pass hb=1.6/3.46 lookup=1.68/4.35 size=1.57/3.5 sync=6 late=0.69 cpu=3.32 MiB=688
f30f0c0 rated --duration 20: VOID hb=11.71/27.9 lookup=4.7/23.04 size=3.71/17.15 feed=138/228 sync=21 late=10.43 cpu=3.11 MiB=822 !heartbeat_p99_ms=27.9 !lookup_p99_ms=23.04
f30f0c0 firehose --duration 12: VOID hb=3.95/18.82 lookup=3.58/20.22 size=2.64/14.98 feed=418/1114 sync=27 late=11.65 cpu=2.32 MiB=782 !lookup_p99_ms=20.22 !delivery_p99_ms=417.79 !resolved_lag_p99_ms=1114.11
f30f0c0 rated --duration 12 --store-hosts 14: VOID hb=12.54/33.54 lookup=5.79/33.79 size=4.7/23.17 feed=249/362 sync=32 late=13.12 cpu=3.09 MiB=756 !heartbeat_p99_ms=33.54 !lookup_p99_ms=33.79
f30f0c0 faults: VOID hb=2.99/14.98 lookup=3.09/17.02 size=2.83/14.78 feed=116/1180 sync=4998 late=2.8 cpu=2.48 MiB=1080 elections=7 pauses=147,249,240,11,17,10,44,31,3765 !resolved_lag_p99_ms=1179.65
f30f0c0 map: pass hb=1.83/5.7 lookup=1.79/5.02 size=1.66/4.42 sync=9 late=1.15 cpu=2.94 MiB=696
872e753 faults: VOID hb=3.87/58.11 lookup=3.89/87.55 size=2.94/72.7 feed=1466/3981 sync=4996 late=12.61 cpu=2.23 MiB=1093 elections=7 pauses=176,253,242,22,29,34,43,33,4992 !heartbeat_p99_ms=58.11 !lookup_p99_ms=87.55 !size_p99_ms=72.7 !delivery_p99_ms=1466.37 !resolved_lag_p99_ms=3981.31
872e753 bench/feeds/stores-return.json: VOID hb=3.33/14.78 lookup=2.26/11.2 size=1.98/13.31 feed=47/3998 sync=12 late=2.06 cpu=1.55 MiB=291 pauses=11
872e753 bench/feeds/large-transaction.json: pass hb=7.9/9.47 lookup=0/0 size=0/0 feed=44/139 sync=5 late=0.45 cpu=0.27 MiB=93
872e753 bench/feeds/busy-store.json: pass hb=7.42/8.26 lookup=0/0 size=0/0 feed=1991/2245 sync=2 late=0.21 cpu=0.2 MiB=65 pauses=2304
872e753 faults, 20 s, with only the feed server's kill: pass hb=1.67/4.02 lookup=1.83/6.11 size=1.72/4.42 feed=97/245 sync=17 late=1.49 cpu=2.73 MiB=866 pauses=7
0386f53 faults: VOID hb=2.45/10.05 lookup=2.75/16.77 size=2.58/9.47 feed=105/252 sync=29 late=2.26 cpu=2.5 MiB=1053 elections=7 pauses=163,250,251,12,27,11,29,41,2540
0386f53 crowd --duration 15 --abuse 0: VOID hb=7.17/17.92 lookup=2.19/11.46 size=1.96/6.85 feed=109/215 sync=19 late=4.61 cpu=3.56 MiB=798
0386f53 crowd --duration 15: VOID hb=13.31/97.79 lookup=5.89/3080.19 size=3.17/44.03 feed=158/868 sync=19 late=7.1 cpu=4.55 MiB=1896 scan=43612/s(64/64)-41 cut=4/s(64/64)-43 lookup=70997/s(63/64)-23 filtered_scan=630482/s(256/256)-168 size=5640/s(1000/1000)-67 watch=150/s(300/300) unread_watch=267/s(4000/4000) unread_lookup=8472713/s(1/1) oversized_lookup=0/s(0/8)-5 flood=45875/s(1/1) flood=60075/s(1/1)-16 evict=100000/s(1/1) outdated=10067/s(1/1) !heartbeat_p99_ms=97.79 !lookup_p99_ms=3080.19 !size_p99_ms=44.03 !unanswered_fraction=0.1 !replica_peak_rss_mib=1895 !resolved_lag_p99_ms=868.35
0386f53 bench/crowd/scan.json --duration 10: pass hb=1.19/2.94 lookup=1.25/2.32 size=1.37/2.72 sync=5 late=0.36 cpu=2.97 MiB=722 scan=1879610/s(64/64)
0386f53 bench/crowd/outdated.json --duration 10: pass hb=2.02/5.31 lookup=1.4/3.17 size=1.5/3.46 sync=4 late=0.35 cpu=2.76 MiB=696 outdated=114400/s(1/1)
0386f53 bench/crowd/evict.json --duration 10: pass hb=1.26/5.95 lookup=1.37/3.9 size=1.47/4.42 sync=6 late=0.37 cpu=2.35 MiB=896 evict=200000/s(1/1)
0386f53 bench/crowd/scan.json --duration 10 --abuse 0: pass hb=1.16/2.01 lookup=1.24/2.14 size=1.36/2.32 sync=5 late=0.36 cpu=2.17 MiB=684
0386f53 takeover --duration 45: VOID hb=2.06/41.47 lookup=2.11/57.6 size=1.89/28.29 feed=3801/9699 sync=29 late=10.56 cpu=2.81 MiB=917 pauses=10 !heartbeat_p99_ms=41.47 !lookup_p99_ms=57.6 !size_p99_ms=28.29 !resolved_lag_p99_ms=9699.33
dd72bf7 routers: VOID hb=5.12/56.58 lookup=7.97/1000000000 size=4.29/2670.59 sync=53 late=44.8 cpu=3.64 MiB=867 !heartbeat_p99_ms=56.58 !lookup_p99_ms=1000000000 !size_p99_ms=2670.59 !unanswered_fraction=0.11
dd72bf7 fanout --duration 15: VOID hb=2.1/10.5 lookup=2.3/23.04 size=1.98/12.35 feed=3588/3670 sync=23 late=9.02 cpu=2.59 MiB=857 !lookup_p99_ms=23.04 !delivery_p99_ms=3588.1 !resolved_lag_p99_ms=3670.02
```
