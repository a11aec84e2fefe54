# The hard workloads, against v0.8.0

**Question.** Did this round's work bring takeovers, hot writes and crowds under 20 ms?

**Answer.** Only `hot-writes`, `rated --secure` and two of three runs of `import`. Takeovers miss, and are a little worse. No run had a wrong answer or lost a change.

## Method

One machine of 32 cores that ran nothing else, the two builds in turn, three pairs on new seeds. v0.8.0 is 53a99d6f. The new build is fd42e44d in the first three workloads and 66bbc75a in the rest.

```
quarry sim run takeover --duration 40 --seed 99101
quarry sim run bench/badday/third.json --duration 25 --seed 99201
quarry sim run hot-writes --duration 20 --seed 99301
quarry sim run bench/badday/import.json --duration 20 --seed 99401
quarry sim run crowd --duration 20 --seed 99501
quarry sim run rated --secure --duration 20 --seed 99601
```

The later pairs have the next two seeds. **Every run is void** by the simulator's lateness, but for v0.8.0's third of `import`, which fails. The runs are shortened.
**Each build ran under its own simulator,** so the gains include [a cheaper one, and new placing](../simulator/cheaper-checks.md). `ingest` was not run, for lack of time.

## Every run

Waits are p99 in ms, of the worst window for heartbeats and lookups. Stolen time is in core-seconds. Each cell has the three pairs in order.

| Workload | Build | Heartbeats | Lookups | Delivery | Resolved lag | Stores late | Stolen |
|---|---|---|---|---|---|---|---|
| `takeover` | v0.8.0 | 223, 23.3, 21.2 | 156, 34, 26 | 5,898, 1,270, 795 | 12,386, 7,471, 6,554 | 63, 6.2, 5.2 | 187, 14, 0 |
| | New | 32.8, 27.1, 24.1 | 44, 36, 33 | 893, 1,729, 508 | 6,783, 7,242, 6,390 | 8.0, 7.3, 7.1 | 103, 7, 0 |
| `third` | v0.8.0 | 23.6, 24.1, 22.5 | 33, 33, 30 | 4,882, 4,293, 3,621 | 9,437, 8,782, 7,537 | 8.3, 6.9, 6.6 | 24, 6, 0 |
| | New | 53.0, 25.2, 26.6 | 87, 32, 31 | 5,669, 2,245, 2,998 | 11,731, 6,390, 7,799 | 18, 6.4, 9.2 | 171, 0, 1 |
| `hot-writes` | v0.8.0 | 177, 41.5, 131 | 238, 235, 199 | 483, 239, 226 | 1,360, 979, 954 | 124, 31, 82 | 61, 3, 1 |
| | New | 25.0, 5.0, 4.6 | 82, 7.4, 7.2 | 348, 49, 56 | 885, 369, 424 | 11, 1.6, 1.7 | 144, 0, 1 |
| `import` | v0.8.0 | 23.4, 57.3, 32.8 | 15, 9.7, 8.3 | 101, 47, 37 | 228, 225, 230 | 2.8, 1.5, 1.3 | 82, 1, 1 |
| | New | 12.8, 28.0, 13.5 | 8.2, 9.8, 9.3 | 35, 33, 42 | 222, 215, 219 | 1.4, 1.4, 1.4 | 1, 1, 8 |
| `crowd` | v0.8.0 | 57.3, 47.6, 31.5 | 42, 31, 18 | 279, 151, 236 | 418, 336, 373 | 8.8, 6.3, 5.4 | 36, 2, 2 |
| | New | 37.9, 34.0, 27.6 | 31, 35, 23 | 228, 99, 315 | 330, 301, 326 | 6.8, 7.6, 7.2 | 2, 2, 1 |
| `rated --secure` | v0.8.0 | 17.8, 18.2, 20.9 | 16, 18, 19 | 107, 80, 118 | 246, 270, 301 | 4.9, 4.5, 5.3 | 5, 2, 12 |
| | New | 14.5, 15.6, 15.0 | 19, 17, 16 | 78, 133, 79 | 247, 311, 231 | 4.2, 4.6, 4.4 | 1, 2, 1 |

A quarter of the cores taken away has [its own entry](fewer-cores.md).

## What stands in the way

- **`takeover` and `third` are 1 to 4 ms worse in the quiet pairs.** In their worst seconds heartbeats had 27 to 54, and the stores were 15 to 39 late, against 11 to 20 at v0.8.0.
  The likely cause is that the coordinator now keeps up, so that the hosts' and watches' work for it falls inside the burst. That was not shown.
  Of a late tick, 3.5 ms go to the takeovers that a host does on its event loop. [Doing them beside it](../../experiments/simcost/takeovers-aside.patch) gave 13 to 16 in the burst's seconds in two runs on 24 shared cores, against 18 to 24 in one without. It came too late to be tested, and is not adopted.
- **`hot-writes`' gain is the simulator's.** It runs on 9 load workers and not 85. Its quiet runs are void only because the routers are 2.4 and 2.5 late.
- **`import`'s miss is not the simulator's.** In its worst second heartbeats had 42, with stores 1 late and no sync over 4. It was not traced.
- **`crowd` fills the machine,** with 26 cores busy. Its worst seconds have 41 to 72, with stores 6 to 8 late, so most of that is in the servers or their wait for cores. Lookups are worse in the quiet pairs, and routers later: 12.6 and 9.3 against 7.4 and 5.7.
- **`rated --secure` holds every limit,** and is void because 24 cores are busy and the stores are over 4 late.
