# Quarry beside etcd

etcd is the one peer that, like Quarry, saves a write on a majority before acknowledging it. So it is
the one that can be measured like for like. `bench/peers` puts the same load on either. The results
are in the [last section](#results).

## Method

**Machine.** One virtual machine with 32 AMD EPYC cores and one virtual disk, running nothing else.
Three members on 8 pinned cores each, the driver on the other 8, all on loopback. etcd 3.7.4, built
from its Go module with Go 1.26.8. Quarry has its shipped defaults, and is driven through its public
client.

**The map.** 2 million regions with 32-byte keys, dealt out to 600 stores. Every 100 ms, at its own
offset, a store reports the regions whose turn has come, each with a new size. The load is open loop,
and a wait runs from the moment the work fell due.

**Held** means that in one trial (10 seconds unless stated) everything was answered, at 95% of the offered rate or
more, with p99 under 20 ms (250 ms for deliveries). The search doubles the rate until the service falls
behind, then bisects twice, so the true limit can be up to 19% above the rate given, on both sides.
**Saturation** is the most answered a second in any trial, whatever the latency.

**Checks.** Every lookup, size and scan is compared with the driver's own record. After the last
failover the whole map is read back, and each region must hold its last acknowledged report. Each etcd
watcher must get every write once, by count and by a sum of random marks. No run gave a wrong answer.
Under overload, Quarry's client sometimes lets a region's next report overtake the one before, which is
then answered "outdated". The driver counts those: 49,000 to 139,000 a run.

**Where the two differ, etcd has the easier job:**

| | Quarry | etcd |
|---|---|---|
| A heartbeat | judged against the region's epoch, term and counter | a blind put, one record a region, a store's tick in one transaction |
| Old versions | the log is snapshotted and truncated during the trials | never compacted, so the database only grows |
| Connections | one for each store | shared by all stores |
| A lookup | the region that holds a key | the exact start key, which a router doesn't know. A range with a limit of 1 makes etcd count every key in the range |
| A size query | bytes, keys and regions | only a count, on the followers, away from the writes. A sum needs the scan |
| Finding the leader | the client's own way | the driver asks each member every 20 ms and resends at once. etcd's Go client would wait for a lost proposal to time out |
| Deliveries | decoded by the public client, and checked against the stores' records | skimmed without decoding |

Reads are linearizable on both.

```text
mkdir etcd && cd etcd && go mod init etcd && go get go.etcd.io/etcd/server/v3@v3.7.4
go build -mod=mod -o etcd go.etcd.io/etcd/server/v3 && PATH=$PWD:$PATH && cd ..

bench/peers/run etcd
bench/peers/run etcd-stock --steps steady,memory,freeze,kill
bench/peers/run quarry --routers 12
bench/peers/run quarry --steps lookups --trial 4s

bench/peers/run quarry --steps steady,steady,freeze,heartbeats,freeze,kill    # and etcd
ETCD_ELECTION_TIMEOUT=240 ETCD_HEARTBEAT_INTERVAL=20 bench/peers/run etcd --steps steady,freeze,steady,kill

export ETCD_BACKEND_BATCH_INTERVAL=100ms ETCD_ELECTION_TIMEOUT=1000 ETCD_HEARTBEAT_INTERVAL=100
bench/peers/run etcd --regions 100000 --trial 5s --steps watch --writes 500
bench/peers/run etcd --regions 100000 --trial 5s --steps watch --writes 35 --write-batch 100
bench/peers/deliveries 5000 10000 14000 20000 40000
```

Below, times are milliseconds. `70k=251` is a rate and its p99, `140k>103k` a rate offered and the
lower one answered, and a star means that the driver's own p99 lateness passed 2 ms.

## Looking for etcd's best settings

One 4-second trial for each rate, so a cell depends on whether a garbage collection fell in it.
Every row has a 16 GiB quota. All but the first allow 1,024 puts a transaction, and all but the first two
share 4 connections to each member unless stated. "Load" is the seconds to put all 2 million records.

| Settings | Load | Heartbeat p99 | Peak MiB |
|---|---|---|---|
| Defaults, a connection for each store | 20.7 | 4k=6.9 12k=43 24k=94 48k=96 | 860–965 |
| `GOGC=400`, a connection for each store | 21.0 | 4k=10 12k=4.5 24k=5.6 48k=71 | 2,486–3,186 |
| `GOGC=400` | 14.7 | 4k=2.9 12k=4.3 24k=4.0 48k=10 | 2,494–3,003 |
| and a backend batch interval of 10 ms | 19.8 | 4k=4.2 12k=4.6 24k=4.5 48k=7.4 | 2,538–3,110 |
| the same, again | 18.3 | 50k=6.1 70k=57 90k=74 | |
| **and an interval of 30 ms** | 16.2 | 50k=5.5 70k=8.3 90k=53 | |
| and a batch limit of 200 | 17.7 | 4k=3.7 12k=4.5 24k=7.2 48k=8.3 | 2,683–3,164 |
| and an interval of 2 s, limit 1,000,000 | 15.7 | 4k=34 12k=6.8 24k=5.9 48k=46 | 2,643–3,344 |
| and compaction that keeps 10 s | 16.2 | 4k=3.0 12k=160 24k=848 48k=9.0 | 2,651–3,123 |
| and 2 connections | 23.7 | 50k=176 70k=281 90k=115 | |
| and stores that tick once a second (another load) | 15.4 | 4k=1.9 12k=2.4 24k=3.7 48k=5.6 | 2,176–3,002 |
| `GOGC=1000`, 1 connection | 16.3 | 50k=6.8 70k=191 90k=26 | |
| `GOGC=1000`, 30 ms, snapshot count 100,000 | 18.6 | 50k=6.7 70k=8.5 90k>82.5k | |
| `GOGC=off` up to 16 GiB, snapshot count 1,000,000 | failed | | |

The bold row is what `run etcd` uses, with the election timeout lowered to the 400 ms that Quarry had then.

- `GOGC` and shared connections matter most. We had expected about 24,000 a second with p99 near 50 ms,
  as etcd gives with its defaults. Tuned, it holds that rate at 4 ms, for three times the memory.
- Compaction, which a real deployment cannot do without, took p99 to 848 ms. It stays off.
- Watch fragmenting was not tried: it only splits responses past 1.5 MB, and these are far smaller.
- For watchers, 4 shared connections a member held 2.34M deliveries a second and one each held 1.96M
  (3-second trials). With 100 keys a transaction it was 14.2M.

## Every run

### The map, at commit 3d91ddf

The systems ran alternately. **etcd's first run failed while loading, so it has two runs, not three.**
The host also kept the machine's cores waiting in etcd's second run (154 core-seconds, over both of its
settings) and in Quarry's third (92), against 2 to 7 in the others.

| | etcd, run 2 | etcd, run 3 |
|---|---|---|
| Load, seconds | 17.5 | 17.6 |
| Heartbeats | 35k=5.7 41.6k=72* 49.5k=164 70k=251 140k>103k | 35k=7.3 41.6k=7.3 49.5k=91 70k=155 140k>119k |
| Lookups, 12 connections | 15k=6.7 21k=6.3 25k=4.3 30k=436* 60k=54* 120k>67k* | 30k=3.8 36k=57* 42k=42* 60k=77 120k>108k* |
| Count of a million, alone, p50 | 283 | 250 |
| The same from 4 clients, p50 and p99 | 975, 1,203 | 844, 1,020 |
| p99 of 10,000 heartbeats a second, alone and beside those | 4.0, 7.4 | 3.9, 5.6 |
| Scan of a million | 1,917 | 2,112 |
| Peak MiB after the load and 10 s of heartbeats | 2,223, 2,324, 3,027 | 3,045, 2,282, 2,146 |
| The same after saturation | 2,762, 2,765, 3,336 | 3,414, 2,954, 2,983 |
| No acknowledgement: frozen, killed | 728, 771 | 562, 659 |

| etcd with its defaults | run 1 | run 2 | run 3 |
|---|---|---|---|
| Load, seconds | 22.2 | 22.6 | 21.3 |
| p99 of 10,000 heartbeats a second | 87 | 111 | 89 |
| Peak MiB after that | 802, 806, 1,051 | 1,028, 848, 797 | 1,015, 842, 790 |
| No acknowledgement: frozen, killed | 1,503, 1,172 | 982, 1,293 | 1,434, 1,072 |

| Quarry | run 1 | run 2 | run 3 |
|---|---|---|---|
| Load, seconds | 8.4 | 7.8 | 8.0 |
| Heartbeats | 1M=12* 1.41M=7.5 1.68M=9.9 2M=23 4M>3.5M* | 2M=19.3 2.38M=89 2.83M>2.67M 4M>3.34M* | 2M=12* 2.38M=18.3 2.83M=103 4M>3.5M* |
| Lookups, 12 routers | 500k=6.2* 707k=7.9* 841k=19.2* 1M>870k | 500k=6.1* 707k=12* 841k=47 1M>872k | 500k=5.2 707k=7.4* 841k=14* 1M>826k* |
| Lookups, 200 routers, 4-second trials | 500k=11* 595k=69* 707k=120* 1M>856k* | 500k=16* 595k=48* 707k=230* 1M>854k* | 125k=9.9* 177k=4.5 210k=12* 250k=53* 500k=33* 1M>415k* |
| Size of a million, alone, p50 | 0.62 | 0.59 | 0.61 |
| The same from 4 clients, p50 and p99 | 1.15, 2.16 | 1.14, 2.11 | 1.14, 2.05 |
| p99 of 10,000 heartbeats a second, alone and beside those | 3.4, 2.1 | 2.5, 2.1 | 2.7, 2.0 |
| Scan of a million | 614 | 631 | 672 |
| Peak MiB after the load and 10 s of heartbeats | 632, 504, 507 | 632, 505, 508 | 629, 505, 503 |
| The same after saturation | 741, 597, 581 | 748, 601, 603 | 745, 593, 588 |
| No acknowledgement: frozen, killed | 400, 25 | 401, 70 | 425, 22 |

An earlier run of Quarry (6eaf9d0, 3-second trials) gave heartbeats 2M=19.5* 2.38M=15.6 2.83M=122*
4M>2.96M*; lookups from 200 routers 500k=6.2 595k=15* 707k=53* 1M>956k*; a size in 1.63; a scan in 654;
752, 491 and 488 MiB; and pauses of 434 and 37.

Earlier runs of etcd's lookups, with a driver that woke ten times as often:

| Regions, trial, connections a member | Lookups |
|---|---|
| 100,000, 3 s, one for each of 200 routers | 40k=11* 48k=14* 57k=69* 80k=39* 160k>72k* |
| 100,000, 3 s, 4 | 40k=3.8 80k=7.9 95k=18* 113k=268* 160k>107k* |
| 2 million, 4 s, 2 | 50k=11 59.5k=5.5 71k>54k* 100k=97* 200k>42k* |
| 2 million, 4 s, 1 | 50k=13* 59.5k=13* 71k=41* 100k>49k* |

### Deliveries to 3,000 watchers, at commit 65e3853

Both have 100,000 regions and 100-byte values, and every watcher gets every write. Quarry's changes come
from stores, so its side is `quarry sim run` with three feed servers. That is the same machine but not
the same pinning: its processes share all 32 cores. At 30M the feed servers used 5 cores, the stores 4
and the subscribers 7.6.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| etcd, one key a transaction, 5 s | 1.5M=133* 2.12M=73* 2.52M>2.24M* 3M>2.3M* | 1.5M=44* 2.12M=98* 2.52M>2.25M* 3M>2.22M* | 1.5M=42* 2.12M=88* 2.52M>2.38M* 3M>2.2M* |
| etcd, 100 keys a transaction, 5 s | 10.5M=65 14.8M=65 17.7M>15.5M 21M>15.7M | 10.5M=67 14.8M=211 17.7M>15.3M 21M>15.1M | 10.5M=60 14.8M=69 17.7M>15.5M 21M>15.6M |
| Quarry, one key a transaction, 10 s | 15M=99 30M=109 60M=1,548* 120M=9,896* | 15M=99 30M=127 60M=1,499* 120M=8,454* | 15M=98 30M=258 60M=836* 120M=8,978* |

Quarry's starred runs are void by the simulator's own rule. Nothing was missing or out of order in any
run, but the third at 120M also missed its 15 s to drain. Nothing between 30M and 60M was tried.

### Heartbeats, failovers and deliveries again, at commit 99c0654

Quarry's applying had become [faster](../requests/tenfold.md), and its election timeout now falls to [240 ms](../consensus/elections.md) on a
healthy network. The systems ran alternately, three times each. The cores waited 8, 28 and 3 s for their host in etcd's
runs, and 4, 9 and 25 in Quarry's.

**The like-for-like failover is etcd at 240 ms**, with Quarry's heartbeat interval of 20 ms. etcd draws each wait from
one to two times its setting, so 240 is the least that either waits. 400 ms is the setting of the earlier runs, and
what Quarry starts with. Nothing lower was tried.

| etcd, election timeout 240 | run 1 | run 2 | run 3 |
|---|---|---|---|
| Load, seconds | 22.8 | 16.0 | 15.8 |
| p99 of 10,000 heartbeats a second, before the freeze and after it | 12.5, 82 | 3.7, 15.7 | 3.6, 25 |
| No acknowledgement: frozen, killed | 315, 334 | 335, 278 | 450, 305 |

| etcd, election timeout 400 | run 1 | run 2 | run 3 |
|---|---|---|---|
| Load, seconds | 16.6 | 16.5 | 16.9 |
| p99 of 10,000 heartbeats a second, twice | 4.1, 5.2 | 3.5, 4.0 | 3.9, 4.8 |
| Heartbeats | 8.75k=4.2 12.4k=4.3 14.7k=4.0 17.5k=23 35k=40 70k=82 140k>93.6k | 17.5k=4.3 24.7k=17 29.4k=4.8 35k=44 70k=121 140k>122k | 17.5k=4.3 24.7k=13 29.4k=5.1 35k=53 70k=90 140k>117k |
| No acknowledgement: frozen; after those trials frozen, killed | 617; 462, 430 | 511; 461, 605 | 630; 448, 673 |

| Quarry | run 1 | run 2 | run 3 |
|---|---|---|---|
| Load, seconds | 6.5 | 6.7 | 6.7 |
| p99 of 10,000 heartbeats a second, twice | 2.5, 1.8 | 2.1, 2.0 | 2.2, 1.9 |
| Heartbeats | 2M=4.2 4M=10 4.76M=27 5.66M>5.3M* 8M>5.35M* | 2M=4.3 4M=7.8 4.76M=19.5 5.66M=2,040* 8M>6.3M* | 2M=4.2 4M=11.3 4.76M=39 5.66M>5.22M* 8M>5.89M* |
| No acknowledgement: frozen; after those trials frozen, killed | 245; 253, 4.75 | 282; 301, 32 | 255; 249, 27 |

| Deliveries, as above | run 1 | run 2 | run 3 |
|---|---|---|---|
| etcd, one key a transaction | 1.5M=33* 2.12M=215* 2.52M>2.29M* 3M>2.36M* | 1.5M=68* 1.78M=81* 2.12M>1.94M* 3M>1.75M* | 1.5M=26* 2.12M=93* 2.52M>2.27M* 3M>2.26M* |
| etcd, 100 keys a transaction | 10.5M=57 14.8M=75 17.7M>16.2M 21M>15.7M | 10.5M=74 14.8M=78 17.7M>15.9M 21M>14.6M | 10.5M=60 14.8M=76 17.7M>16M 21M>15.8M |
| Quarry, none void | 30M=108 42M=224 60M=807 | 30M=134 42M=281 60M=1,229 | 30M=123 42M=369 60M=1,081 |

- **etcd held less than before, perhaps through the order of the steps.** Each search began as the frozen member woke, and that
  may be why its first trial, 35k, missed every time. Quarry had the same order. The results keep etcd's earlier, better runs.
- **Quarry's 4.75 ms is doubtful.** Every other kill cost at least 22 ms, and the driver picks the leader a second before
  it signals, without checking that it still leads. Leaving it out changes the ratio from 10× to 9.5×.
- A freeze that follows another within seconds is not measured here. Quarry's timeout is [longer then](../consensus/elections.md).

## Where the driver was the limit

- **etcd's lookups.** Nearly every rate that missed has a star, so the 25,000 and 30,000 "held" are not
  etcd's limit, and the results don't use them. gRPC calls cost the driver more than they cost a member
  (7.7 cores against 4.8), and an overloaded trial left up to 50,000 idle goroutines for the collector to
  scan in later ones. The results take etcd's best in any run. Its busiest member had 3 cores to spare
  there, so a larger driver might get 1.7 times as much.
- **etcd's single-key deliveries.** The driver used 7 of its 8 cores, but the busiest member used 7.1 to
  7.4, so there was little left to gain.
- **Quarry's lookups from 200 routers.** The driver used 7.4 to 7.6 cores, and the busiest replica 4 at most.
- **Not the rates of heartbeats held**, on either side: the driver used 2 cores. At Quarry's saturation it
  was late and used 6.5, so 3.5M is a lower bound. So are the later 5.35M to 6.3M, where it used 7.

The failed etcd run ("request timed out" for a minute) was most likely the driver's doing: 600 stores with 1,024 puts each is 5 seconds of work, about
etcd's request timeout, and the retries then kept the queue full. The failed `GOGC=off` trial looked the
same. The driver now limits the puts under way and its idle goroutines. **Only the runs at 99c0654 are from
after those two changes.**

## What it showed about Quarry

- **The heartbeat ceiling is not CPU.** The leader uses 2.2 cores at saturation. In a profile on a busy
  machine, applying took 0.32 of a core, the size index 0.35, snapshots 0.18 and decoding 0.15. We blamed the
  number of entries in flight, but with the pipeline bounded by bytes it only went from 3.0M to 3.5M.
  We suspected the shared disk next. With the same disk, 99c0654 and its faster applying answer over 5M.
- **Twelve routers stop at 870,000 lookups a second** with cores to spare on both sides, so the limit
  seems to be in each connection, at about 72,000.
- **A lone size query took 1.6 ms**, because rounds of reads were paced even with an idle log. Without
  that it takes 0.6. A scan did not gain, so that was the wrong guess for its 630 ms.
- **The leader's peak is garbage** from 2 million full reports at once, two fifths of it from encoding Raft
  messages. It fell from 752 to 632 MiB between the two commits.

## PD and TiCDC, as published

These were not run here, and come from other hardware and other loads. PD neither replicates nor
acknowledges a heartbeat.

| Published | Source |
|---|---|
| PD: 102,000 heartbeats a second (2019) | <https://github.com/tikv/pd/issues/1846> |
| PD: 81,000 a second, with half of them changing (2022) | <https://github.com/tikv/pd/pull/5720> |
| PD: 11 ms to scan a million regions, in process | <https://github.com/tikv/pd/pull/11140> |
| PD: 66,000 lookups a second on 36 cores, from a user | <https://github.com/tikv/pd/issues/8800> |
| PD: about 75 GiB for 100 million regions | <https://github.com/tikv/pd/pull/10792> |
| PD: a failover of 7 s | <https://github.com/tikv/pd/issues/5122> |
| TiCDC: up to 190 MiB/s a node | <https://github.com/pingcap/docs/blob/master/ticdc/ticdc-architecture.md> |
| TiCDC's older design: about 60,000 rows a second a node | <https://github.com/pingcap/docs-cn/pull/12995> |

## Results

Each ratio is Quarry's median against etcd's **best** run, and the last column is Quarry's worst against
the same. Quarry's heartbeat rates, deliveries and pauses are from 99c0654, and the rest from 3d91ddf.

| | etcd 3.7.4, tuned | Quarry | Ratio | At worst |
|---|---|---|---|---|
| Heartbeats a second held under 20 ms | 14,700, 29,400, 29,400; earlier 35,000, 41,600 | 4.0M, 4.76M, 4.0M (p99 10, 19.5, 11.3 ms) | 96× | 96× |
| The same, against etcd's best 4-second trial | 70,000 (p99 8.3 ms) | | 57× | 57× |
| Heartbeats a second at saturation | 93,600–122,000; 136,000 in its fastest load | 5.35M–6.3M | 43× | 39× |
| Size of a million regions (etcd only counts) | 250, 283 ms | 0.59–0.62 ms | 410× | 400× |
| Listing a million regions | 1.9, 2.1 s | 0.61–0.67 s | 3.0× | 2.9× |
| Heartbeat p99 beside 4 size clients, at 10,000 a second | 5.6, 7.4 ms | 2.0–2.1 ms | 2.7× | 2.6× |
| Lookups a second held, 12 connections (etcd by exact key; the driver limits it) | 95,000 at best, on a smaller map | 707,000–841,000 | 8.8× | 7.4× |
| Deliveries a second to 3,000 watchers, p99 under 250 ms | 1.8M–2.1M; 2.34M in a 3-second trial | 42M, 30M, 30M | 13× | 13× |
| The same, if etcd's writes come 100 to a transaction | 14.8M | | 2.0× | 2.0× |
| Peak memory of the largest member, etcd with its defaults | 1,015–1,051 MiB | 629–632 MiB | 1.6× | 1.6× |
| The same, etcd tuned as in the other rows | 3,027, 3,045 MiB | | 4.8× | 4.8× |
| No acknowledgement, leader killed, both at 240 ms | 278–334 ms | 4.75, 32, 27 ms | 10× | 8.8× |
| The same, etcd at 400 ms | 430–771 ms; 1,072–1,293 with defaults | | 16× | 14× |
| No acknowledgement, leader frozen, both at 240 ms | 315–450 ms | 245–301 ms | 1.2× | 1.0× |
| The same, etcd at 400 ms | 448–728 ms; 982–1,503 with defaults | | 1.8× | 1.5× |

The targets were 2× on each, 10× on heartbeats and deliveries, and 40× on heartbeats as an aim.

- **Missed: a frozen leader**, at 1.2× when etcd is given the same election timeout (1.8× against 400 ms, and 3.9× against its
  default). Both can only wait for the timeout.
- **Missed: memory**, at 1.6× against etcd's default collector. At that size etcd does not hold 10,000
  heartbeats a second under 20 ms.
- **Deliveries** reach 10× in every run, but not against an etcd whose writers batch.
- **40× on heartbeats** holds in every run, against etcd's best short trial too. At saturation one run of three is just short.

## At cluster version 6

[The figures of that release](figures-v6.md#peers) are apart. etcd ran once with trials of 4 s: it held 58,800 heartbeats a second, and saved 116,000 at most. Quarry held 4 million at a p99 of 9.7 ms.
It also held 8 million at 17.9, but the driver was then 2.6 ms late, so that is not counted.
