# The last outside record of v0.8.0

A model that wrote none of the product extended the [outside checker](../../experiments/checker/README.md) to this release's features, and ran it in every mode. It records what clients send and get back while replicas, feed servers, gateways, stores, sinks and destinations are killed, frozen, cut off, and restarted on old and empty disks. [An earlier entry](outside-record-v8.md) has the runs before these.

**No run showed a lost, repeated or wrong answer.** On the final code 22 runs of 23 held every promise. The other, `-big`, met an open bug once: a gRPC subscriber got `INTERNAL` inside a long value. Earlier runs found two faults of the product. One is fixed, and the other, slow catching up, is eased but stays [open](../bugs/OR1.md).

## The promises, and their checks

P1 to P13 are those of the [guarantees](../../docs/guarantees.md), and the first nine cover the brief. The last column names a way of spoiling a run, or a bug from [test/planted](../../test/planted), after which the check failed.

| Promise | Check | Failed with |
|---|---|---|
| P1, P2: an acknowledged report is never lost, and no lookup is older | Each answer of each replica, against all that had been answered before it was asked | `read-without-read-index`, `stale`, `lookup` |
| P3: a minority answers nothing | Every call to a replica while it is cut off or alone | `read-without-read-index` |
| P5, P6: sizes are exact, fresh and never partial | Against the known state at their position, and a scan within 5 s | `answer-from-a-half-built-index`, `total`, `sizes` |
| Late and repeated reports leave no ghost | A storm of lost, late and doubled reports ends at the stores' map | `size`, `replica` |
| P7, P8: every change, in order, and none after its resolved timestamp | Each subscriber's whole record, against the stores' files or the writers' answers | `drop`, `store`, `marker` |
| P9: one subscriber or server holds up no other | Lag under 7 s through 9 s of one fault | Two real runs, below |
| P10: faults cost only time | All of these, and recovery within 30 s | `disks`, `believe-an-old-folders-memo` |
| P12: watches and route caches reach the truth | Copies, at each position and at the end | `missed`, `older`, `cache` |
| P13: orders survive, and end once | Every replica's lists, against what was acknowledged | `order`, `ending`, `outcome` |
| Timestamps never repeat or go back | Each against all that came before it | `timestamp`, `lead` |
| Checkpoints, fences, groups, transactions, writes that take effect once | As before | `moved`, `unfenced`, `part`, `transaction`, `newid` |
| Replicas hold one state | Their backups at one position are the same bytes | `backup` |
| **New in this record** | | |
| A crash beside a dead voter needs no operator, and believes no old folder | It serves within 30 s, under the loads of feeds and of long splits too | `reboot`, `believe-an-old-folders-memo` |
| A tenant gets all of its keys, and is denied any other | Its feeds are judged like any. 30 kinds of call go to any server in any state, and the answers and refusals are searched for others' keys | `allowed`, `told`, `narrow` |
| A revoked certificate is shut out | Its open feed ends, and every replica and feed server refuses it. The check allows 7 s, and the manual 5 | `revoked` |
| Each change has the value that it replaced | In Go, over gRPC and HTTP, and in Kafka and S3, against the key's true history. Also from stores of v0.7.0 | `before`, `replace-its-own-value` |
| A feed of several prefixes has just those | Up to 64 that touch, repeat and nest, with contents and transactions | `prefix`, `allowed` |
| A consumer over HTTP misses nothing | It crashes, and changes servers, with and without its receipt | `sink`, `ousted` |
| Debezium's events are right | `op` fits the rows, the payload fits its schema, and a tombstone follows each delete | `op`, `schema`, `tombstone` |
| Kafka: nothing is missing or follows its marker, and partitions are Java's | Brokers lose answers and change leaders. One topic is read committed, and one with two parts uncommitted | `sink`, `late`, `partition` |
| A PostgreSQL table is always the range at its `resolved` | Two reads a second, each against the true contents, while the server crashes | `row`, `fallen` |
| S3 has a folder's files | The folder's rules, while MinIO is killed | `sink` |
| A store on the kit loses no confirmed write | Both examples, under orders and the planner. Every read, and every key at the end | `ack`, `get`, `kept`, on the single-copy example |
| A store on an old or empty folder refuses to start | If it serves, the true folder is thrown away, and the record must still hold | `filled` |
| A restored cluster stays closed while an old replica answers | Beside all of them, one, one that restarted, one that was emptied, and one that joined after the backup. The new replicas fail meanwhile | `silent` |
| It then opens, loses no confirmed write, and repeats no timestamp. Feeds go on whole, or expire | Writers and a subscriber outlive each cluster. `--keep-feeds` must keep them | `stays`, `forgot`, `back`, `gap`, `unkept` |
| A long split appears at once, and its repeat undoes no size | Up to 16,384 pieces, often broken off. Sizes, lookups, scans and watches must show one step whole | `halves`, `undone`, `twice` |
| Attaching by store misses nothing | Every feed server starts empty, again and again, beside a deposed store that still answers | `sum-of-a-wrong-store`, which already stalled the start |
| Shared reads of history are whole | 60 readers of new logs, of whom some leave or stall, while a store is killed | Only `replace-its-own-value` |
| A surge keeps no shard with a dead server | One dies, and another joins | `unmoved` |

**Not checked:** P4, P11 and every other promise of speed or memory, wrong clocks, placement rules and quotas, giving up stores, sinks through a restore, backups to S3, `--max-hold`, the audit log, the dashboard and Kubernetes.
Kafka is `kfake`, since no real broker could be installed, and the schemas are checked by the checker's own reading of Kafka Connect's rules.

**What it missed.** Two planted bugs showed no breach in their one run: `skip-history-that-moved`, and `raftstore-mark-only-the-start`, whose store did serve from an old folder. Putting all three disks back, `disks`, now only stops the cluster. `fence` broke no check, since its run had no store that replaced another.
Nor did any run find [ZN2](../bugs/ZN2.md), which gave a key's changes out of order, while that was still open.

## On the final code

All ran on 516ae91b, on eight cores, beside CI and another tester. The first ran alone, and most others two at a time. Each ran once. Upgrades were from e305841f.

| Flags | Seed | Result |
|---|---|---|
| `-shards -big -gateways 1 -for 100s` | 201 | **Broke** "a feed ends only for a reason" (3) |
| `-shards -for 120s` | 202 | Held: 289,025 commits |
| `-shards -tls -gateways 2 -vouch -for 120s` | 203 | Held: 229,851 commits |
| `-shards -features -splits -tls -minio -gateways 1 -vouch -for 100s` | 204 | Held: 219,417 commits, 63 long steps, 179,028 previous values |
| `-shards -held -stripe 1 -for 120s` | 205 | Held: 174,322 commits |
| `-shards -features -only 'crowd\|attaches\|surge\|replace each' -for 10s` | 206 | Held: 231,228 commits, 253,663 previous values |
| `-upgrade -vouch` | 207 | Held: 193,669 commits |
| `-shards -features -upgrade ,OLDSTORE -for 80s` | 208 | Held: 180,339 commits, 116,061 previous values |
| `-shards -held -stripe 1 -splits -for 70s` | 209 | Held: 136,864 commits, 11 long steps |
| None | 210 | Held: 38,863 commits |
| `-restores -for 100s` | 211 | Held: 5 restores |
| `-members -beside 3` | 212 | Held: 88,687 reads |
| `-nodes -hashi -features -for 80s` | 213 | Held: 10,607 commits, 8,311 previous values, 3 wrong folders refused |
| `-splits -vouch -blank` | 214 | Held: 163 long steps |
| `-members -tls -gateways 2` | 215 | Held: 109,878 reads |
| `-nodes -raft -features -tls -for 80s` | 216 | Held: 10,252 commits, 7,785 previous values, 4 wrong folders refused |
| `-restores -raft -tls -for 80s` | 217 | Held: 4 restores |
| `-members -beside 4` | 218 | Held: 80,768 reads |
| `-nodes -features -surveys -gateways 2 -for 80s` | 219 | Held: 7,120 commits, 6,136 previous values, 1 wrong folder refused |
| `-vouch -blank` | 220 | Held: 69,322 commits |
| `-wide 100000` | 221 | Held: 1,029,788 verdicts |
| `-restores -hashi -for 80s` | 222 | Held: 5 restores |
| `-shards -big -features -tls -rate 1000 -for 80s` | 223 | Held: 53,301 commits, 35,679 previous values |

## What broke, and why

1. **Why `-big` had never passed: a webhook's sink that fell behind did not converge.** The first window of history spanned the whole backlog, in key order, with no resolved timestamp until its end. Each restart sent the same bytes again, and so did each halving.
   In 20 s without a fault one sink was sent 123,000 changes, of which 17,000 were new, and no marker. Seed 115 held on the same rule, since on quiet cores the webhook read 3.5 times as fast and never fell far behind.
   The first window is [now cut short](../bugs/OR1.md). With the first form of that, seeds 146 and 151 still missed. Their sinks gained 28 to 72 s in the last 30, against 0, 8, 15 and 64 before. The checker's own webhook was then 70 to 90% busy. On the final code every sink caught up within 4 s, in the one run at the full rate.
   Seeds 106 and 146 also had a gRPC subscriber 7 and 9 s behind. That is taken for starved cores, and was not traced.
2. **A restored cluster opened beside an old member whose folder had been emptied.** That was the product's: [ER1](../bugs/ER1.md). It is fixed, and nothing was lost.
3. **A gRPC subscriber got `INTERNAL` inside a long value,** both times within about a second of a feed server's death. `feed.proto` allows that, and it is the symptom of [FR3](../bugs/FR3.md), which is open. Whether the cause was expiry was not recorded. What it had been sent was right. The check was left as it is.
4. **A feed server never found the replicas again.** It had been cut off for 36 s, in which all three had moved to other addresses. It needs a restart then. The manual now says so, and the witnesses had caught up through the other servers.
5. **The checker's own mistakes,** in its new parts. Two commands were rightly refused. One check looked for a word in a refusal, and now looks for the old replica's address. Kafka's consumer was sent back to offsets that it had read, and must now find the same records there. Two zones shared IDs.
   And a tenant's region had to lie within one of its prefixes, though it may reach from one to another. Another model read that change, and the one for [FC1](../bugs/FC1.md), which was the checker's too.

## Earlier runs

These had 8 or 16 cores that much other work shared, at load averages of 50 to 520.

| Flags | Seed | Commit | Cores | Result |
|---|---|---|---|---|
| `-shards -big -gateways 1 -for 100s` | 101 | d55206f4 | 16 | **Broke** "F4 a sink catches up" (1) |
| `-splits -vouch -for 40s` | 102 | d55206f4 | 16 | Held: 112 long steps |
| `-shards -features -tls -minio -gateways 1 -for 50s` | 104 | d55206f4 | 8 | Could not run (5) |
| `-restores -for 40s` | 103 | d55206f4 | 16 | Could not run (5) |
| `-restores -for 60s` | 103 | d55206f4 | 16 | **Broke** "R1" (5) |
| `-shards -features -tls -minio -gateways 1 -for 50s` | 104 | d55206f4 | 8 | **Broke** "F5 no change follows a marker that covers it" (5) |
| `-shards -big -gateways 1 -for 100s` | 105 | d55206f4 | 8 | **Broke** "F4 a sink catches up" (1) |
| `-nodes -hashi -features -for 60s -rate 1000` | 107 | dde4a116 | 16 | Held: 5,494 commits, 3,680 previous values, 3 wrong folders refused |
| `-shards -big -gateways 1 -for 100s` | 106 | dde4a116 | 8 | **Broke** "F4 a sink catches up" and "P9 subscribers go on through" (1) |
| `-restores -for 80s -raft -tls` | 108 | dde4a116 | 16 | Held: 3 restores |
| `-shards -features -splits -only 'crowd\|attaches\|surge' -for 10s` | 109 | dde4a116 | 8 | **Broke** "B9 a read gives what was reported, and no gap that the map never had" (5) |
| `-shards -big -gateways 1 -for 100s` | 115 | 9a9d3ad8 | 8 | Held: 266,468 commits |
| `-shards -features -bare -only 'replace each' -rate 600 -visitors 4 -for 50s` | 127 | 1bebb96d | 16 | Held: 32,940 commits |
| `-nodes -raft -features -tls -for 100s` | 130 | 59398f22 | 16 | **Broke** "N1 a tenant's regions are cut off at its borders" (5) |
| `-shards -features -tls -minio -gateways 2 -vouch -for 120s` | 140 | 59398f22 | 8 | Held: 277,495 commits, 216,570 previous values |
| `-restores -hashi -for 100s` | 131 | 59398f22 | 16 | **Broke** "R1" (2) |
| `-members -beside 4 -for 60s` | 132 | 59398f22 | 16 | Held: 92,084 reads |
| `-nodes -features -surveys -for 100s` | 133 | 59398f22 | 16 | Held: 9,958 commits, 8,349 previous values, 3 wrong folders refused |
| `-upgrade -vouch` | 141 | 59398f22 | 8 | Held: 160,293 commits |
| `-splits -vouch -blank -for 100s` | 134 | 59398f22 | 16 | Held: 247 long steps |
| `-shards -held -stripe 1 -for 120s` | 142 | 59398f22 | 8 | Held: 179,592 commits |
| `-restores -for 100s` | 135 | 59398f22 | 16 | **Broke** "R1" (2) |
| `-vouch -blank` | 136 | 59398f22 | 16 | Held: 24,821 commits |
| `-nodes -hashi -features -tls -gateways 2 -for 100s` | 137 | 59398f22 | 16 | Held: 9,791 commits, 11,087 previous values, 9 wrong folders refused |
| `-members -tls -gateways 2` | 138 | 59398f22 | 16 | Held: 115,738 reads |
| `-wide 100000` | 139 | 59398f22 | 16 | Held: 1,031,932 verdicts |
| `-shards -features -upgrade ,OLDSTORE -for 80s` | 143 | ae1d5f52 | 16 | Held: 154,225 commits, 124,800 previous values |
| `-shards -features -held -stripe 1 -only 'storm\|attaches' -for 100s` | 144 | ae1d5f52 | 16 | Held: 193,753 commits, 134,706 previous values |
| `-shards -features -big -rate 1000 -for 80s` | 145 | ae1d5f52 | 16 | **Broke** "a feed ends only for a reason" (3) |
| `-shards -big -gateways 1 -for 100s` | 146 | 4c171be6 | 16 | **Broke** "F4 a sink catches up" and "P9 subscribers go on through" (1) |
| `-restores -raft -for 100s` | 147 | 904f13b7 | 16 | Held: 6 restores |
| `-splits -vouch -blank -for 80s` | 148 | 904f13b7 | 16 | Held: 285 long steps |
| `-shards -big -gateways 1 -for 100s` | 151 | 904f13b7 | 8 | **Broke** "F4 a sink catches up" (1) |
| `-members -beside 3` | 149 | 904f13b7 | 16 | Held: 93,539 reads |
| `-nodes -features -long -for 100s` | 150 | 904f13b7 | 16 | **Broke** "feeds recover" (4) |
| `-upgrade -vouch -blank` | 152 | c01ce30d | 16 | Held: 136,450 commits |
| `-shards -features -splits -tls -minio -gateways 1 -vouch -for 100s` | 157 | c01ce30d | 8 | Held: 196,324 commits, 74 long steps, 114,421 previous values |
| `-vouch` | 153 | c01ce30d | 16 | Held: 80,499 commits |
| `-members -tls -gateways 2` | 154 | c01ce30d | 16 | Held: 132,941 reads |
| `-nodes -raft -features -tls -for 80s` | 155 | c01ce30d | 16 | Held: 27,403 commits, 19,096 previous values, 3 wrong folders refused |
| `-wide 100000` | 156 | c01ce30d | 16 | Held: 1,085,856 verdicts |
| `-for 50s` | 162 | 0562bf9f | 16 | Held: 19,312 commits |
| `-shards -features -tls -minio -gateways 1 -for 100s` | 163 | 0562bf9f | 16 | Held: 184,705 commits, 145,151 previous values |
| `-nodes -hashi -features -long -for 100s` | 164 | 0562bf9f | 16 | Held: 12,596 commits, 9,857 previous values, 4 wrong folders refused |
| `-restores -tls -for 60s` | 165 | 0562bf9f | 16 | Held: 3 restores |

Seed 162 was meant to have a planted bug, whose build failed, so it ran the true programs. The author of the feed servers' changes ran three more. `-shards -held -stripe 1 -splits -for 70s` with seed 1431, at 7b21d5d0 on the shared cores, **broke "feeds recover"**, with capture itself behind. `-shards -tls -upgrade` and `-nodes -raft` held, with seeds 1421 and 1432.

### Runs that were meant to fail

| Flags | Seed | Commit | Spoilt by | Checks broken |
|---|---|---|---|---|
| `-shards -features -tls -minio -only 'surge'` | 113 | dde4a116 | `before`, `op`, `tombstone`, `partition`, `late`, `row`, `told`, `revoked`, `unmoved`, `sink` | 34 |
| `-splits -only '^freeze$'` | 110 | dde4a116 | `halves` | 5 |
| `-splits -only 'beside a dead'` | 111 | dde4a116 | `undone`, `reboot` | 3 |
| `-shards -features -tls -only 'a store is deposed'` | 114 | dde4a116 | `prefix`, `allowed` | 25 |
| `-restores` | 112 | dde4a116 | `silent`, `forgot`, `gap`, `back` | 6 |
| `-members -beside 3 -only 'both files'` | 118 | 9a9d3ad8 | planted: `believe-an-old-folders-memo`, `raftstore-mark-only-the-start` | 3 |
| `-splits -only '^freeze$'` | 120 | 9a9d3ad8 | `twice` | 1 |
| `-shards -features -only 'attaches'` | 116 | 9a9d3ad8 | planted: `sum-of-a-wrong-store` | 1 |
| `-restores` | 121 | 9a9d3ad8 | `stays` | 1 |
| `-nodes -raft -features -tls` | 119 | 9a9d3ad8 | `filled`, `schema`, `fallen`, `ousted`, `narrow`; planted: `believe-an-old-folders-memo`, `raftstore-mark-only-the-start` | 9 |
| `-shards -features -only 'crowd'` | 117 | 9a9d3ad8 | planted: `replace-its-own-value`, `skip-history-that-moved` | 1 |
| `-restores` | 123 | 9a9d3ad8 | `unkept` | 1 |
| `-shards -features -only 'attaches'` | 124 | 9a9d3ad8 | planted: `sum-of-a-wrong-store` | 1 |
| `-nodes -features -bare` | 125 | 9a9d3ad8 | `filled` | 1 |
| `-shards -features -bare -only 'replace each'` | 126 | 1bebb96d | `impatient` | 1 |
| None | 158 | 0562bf9f | `disks` | 2 |
| None | 159 | 0562bf9f | `store` | 1 |
| `-shards -only 'storm'` | 160 | 0562bf9f | 25 ways of spoiling the record | 29 |
| `-nodes` | 161 | 0562bf9f | 17 ways of spoiling the record | 21 |
| None | 166 | 85faa1db | planted: `read-without-read-index`, `answer-from-a-half-built-index` | 8 |

## Trials beside the record

| Of | What was tried, on real processes | Result |
|---|---|---|
| The shards' planner in a surge | The pump, from 40,000 to 240,000 writes a second for 5 s on 400 regions: alone, with a joiner, and with a kill too | Nothing followed its resolved timestamp, and lag was 0.4, 0.2 and 1.4 s at worst. Alone, no shard moved during the surge, but one cut came as it ended. The joiner had a shard in 0.9 and 2.1 s |
| `--diff` and Debezium's format, by hand | Empty values, quotes, text that begins with `0x`, a delete of nothing, and a folder that changes format | All as the manual says |
| The cordon's [new rule](../bugs/LF1.md) | A store under writes and splits, and one that is cut off from its peers | The second could never be cordoned, even with `--trust-map`. Its author mended that, and on the final code it took 9 s |
