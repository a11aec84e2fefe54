# Old logs, and the programs that wrote them

## The problem

At 30a1359, 140 lines compared a cluster version with a constant: 92 in the tables, 46 in the region tree and 2 elsewhere.
One type, `state.Machine`, had 113 methods over every table. Version 6 was to replace the store table and its roll calls, in the
same functions.

Two things were tangled. A running cluster could be at any of five versions, for the sake of members and clients as old as the first
release. And a stored log's tail has entries of those versions. The first can simply end: only 30a1359 may now run beside this release.
The second cannot. A log has refused commands as well as accepted ones, and only the rules of their day say which are which.

## Options for an old tail

| Option | Why it lost, or what it costs |
|---|---|
| Apply it under today's rules on one replica, and refill the others | The replicas agree, but not with what clients were told. Version 1 had no rates, so today's rules can refuse an allocation that was answered, and hand those IDs out again. It also took saves without a token, so checkpoints would fall |
| Rewrite each old command into one of today's | It works where an old version only ignored a field. No command of today's does what version 1's expiry by the clock or version 2's tombstones did |
| Keep a frozen copy of the whole machine | Right by construction, and 5,132 more lines with a second tree beside them |
| **Rewrite what can be, and keep a few old handlers apart** | Chosen. It is about 380 lines, in the three files named `replay.go` |

The first three were argued and not built. Each replica converts at the same log position, so no replica needs refilling.

- Leaders stamp at least version 5. So nobody waits for an earlier entry, and its handlers need build no answer.
- `Apply` asks once for the version. An entry before version 5 takes `replay`, which calls today's handler unless it has its own.
- The old store table is the package `oldstores`, whole and with its gates. Entering version 6 exports it as plain data, once. The
  tree's callback into it is nil from then on.
- The tables write one layout up to version 5. Their readers, 30a1359's too, take any section whatever the version says, so the
  writers of formats 1 to 4 went without a rule against taking a snapshot in the middle of an old tail.

## What it came to

| Lines that compare with versions 1 to 5 | 30a1359 | Now |
|---|---|---|
| Today's tables, machine and services | 94 | 15 |
| Apart: `oldstores` and `replay.go` | | 55 |
| The region tree | 46 | 46 |

The first guess was that most of the 140 would go, with their code. Only 24 did: every rule that ever changed the state is needed for
as long as its logs must open. And the product grew by about 740 lines, of which 594 are the split's imports, exports and interfaces.
What does go is in the next release's hands. If it stops opening logs before version 6, `oldstores` (1,950 lines) and the replays are deleted whole.

The tree keeps its gates. They lie inside its accounts, tombstones and judgement, so rules that stand apart would be a second tree.
Orders keep six, since handlers for version 4 would repeat three functions to save them.

Applying 1,280 reports an entry to 600,000 regions, on three cores of a busy machine, in ns a report over five runs each:

| | 30a1359 | Version 6, with all of its other changes |
|---|---|---|
| Tenth percentile of entries | 113, 107, 109, 114, 110 | 111, 105, 111, 108, 108 |
| Median | 164, 157, 165, 155, 154 | 173, 163, 166, 163, 169 |

`BenchmarkContended` at 1,280 reports an entry gave 5.0, 3.0, 5.7 and 6.2 million a second before, and 4.3, 4.1, 4.9 and 3.7 after.
Other work shared the machine, so that neither shows nor rules out a cost of some percent.

## How it is known to be right

`test/testdata/programs/replay` compiles in both releases. Under 30a1359 it writes seeded logs of 600 entries with every kind of command,
which start at each version and rise to 5. Under this release it replays each from the start and from the other's snapshots, with restarts.
From version 5 on the answers, the reads and the snapshots must be the same bytes, and all replays must agree after entering version 6.
2,000 logs agreed. CI runs 100. Once, the other way round, 30a1359 replayed 300 logs from this release's snapshots, and they agreed too.

Also once, three replicas of each of the four earlier releases were killed under load, after a backup from one of them, and started again as this
release. Each then had every acknowledged report. While only one ran this release, it refused the others as too old.

The second seeded log found a fault. A leader of 30a1359 logs a batch of reports unread, and so could log one with version 6's flag for roles.
Old replicas refused it as malformed, and upgraded ones saved it. So the logs also carry fields and kinds of step that only version 6 knows.

To see what it misses, each of 31 comparisons outside `oldstores` and the tree was forced true, and then false. With 300 logs, 53 of those
62 changes were caught. One that survived differs only at version 6, and has a test of its own. Five are in orders, and three in the conversion of
IDs on leaving versions 1 and 2. Those conditions are as 30a1359 had them. The logs are also too small to reach any table's limit.

## What is not refused

A replica names its newest version when it connects, so one before 30a1359 is refused. A store or client names none, and one of 94ca7c1
makes the same calls as a new program that uses plain gRPC. They get no allowance any more, and are not tested.

## One way in, since version 8

The aim was that live code know only versions 7 and 8. The machine now nearly does, and the tables and the tree do not.

`state/legacy.go` is the only way to an older version's commands. Each version is a table of those in which it differs from the next. `oldstores` became `state/legacy`, and each `replay.go` and `convert.go` a `legacy.go`.
The live store table is always there, so the 24 tests of which one was in force went from the handlers and readers.

| Lines that compare with a version before 8 | Before | Now | To move them, copy |
|---|---|---|---|
| The machine | 14 | 5, of which 4 read reports | |
| Stores and surveys | 18 | 18 | 2,700 lines |
| Orders | 17 | 17 | 1,100 |
| Feeds | 13 | 13 | 1,500 |
| The region tree | 54 | 54 | 4,900 |

Those that stay are one condition each, inside a handler. Rewriting requests at the edge would remove 6 of the feeds' 13, for about 30 more lines and a second place to read. It was not built.

**The replay test came first.** Its logs now have every command of versions 6 and 7, with folders, rolls, roles, parts and restores, and can start at either. They cover 89% of the store table's statements and 93% of the surveys'. 300 logs of each of three releases were checked, and CI runs 100.
Each of the 46 comparisons with versions 5 to 7 in those tables, feeds and orders was then given its newest outcome, and 100 logs caught 35. Of the rest, eight are in orders, two in registering, and one needs thousands of subscriptions.
The logs found that a replica which had applied a give-up under version 6 kept an empty record of it, and one that had loaded a snapshot did not. No plan depends on it. Entering a version now drops such records.
They also found that version 7 words one refusal of version 6 differently. The test leaves those words out.
