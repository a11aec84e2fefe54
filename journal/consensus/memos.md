# Going on after a crash, with no operator

Memos no longer prove anything, and the rule of four is gone: see [the rule since v0.8.0](running-only.md).

## The problem

[Every start is a recovery](recovery.md), because an old copy of a disk looks like a restart. So with one of three voters dead, a crash of a second stopped the cluster until somebody [vouched](vouching.md) for its disk.
etcd was back in 0.1 s in the same trial, by assuming that disks never go back.

## The options

| Evidence that the disk is current | Outcome |
|---|---|
| The boot's ID, saved in the folder | A folder that is put back within one boot passes. The model loses a commit (`-word boot`) |
| The member file, synced before each acknowledgement | It doubles the syncs, and goes back with a machine's snapshot. Not built |
| A file on a disk, never synced, with the boot's ID | It would outlast Docker's restart with no mount, but a file system that is rolled back takes it along. Not built |
| **A memo on a tmpfs, with the end of the log** | Chosen. It ends with the boot, and is in no copy of a disk |
| A memo that any process leaves | That process may have started on a copy. Only one that has recovered, or began with a memo, leaves one |
| A memo that needs nobody's support | A replica moves with its folder, serves, and is started again on the machine that it left. The model believes a stale memo after 651 steps |

The last is less remote than it sounds. It also covers a run as another user, in a container, or on v0.7.0, followed by putting the folder back.

## The rule

- **The memo** has the place where the log ends, which every write and every start moves. It is written after each sync, before anything that rests on that is sent. That is one `pwrite` to memory, and no sync.
- A process takes it up if the folder is whole, the log ends there or later, and no process without the memo has opened the log since. Otherwise it erases it. A folder that is behind it counts as damaged.
- The processes that pass one memo on are a *line*. Each replica keeps, in its own memo, the highest fence that each other's lines have asked it for. One that starts without a memo assumes the worst up to its own fence.
- A memo **counts like the operator's word** if a majority, itself included, has seen no other line of that replica fenced since it last served, and the voters have not changed since.
  A later line asked a majority of the others, so one of them objects.
- If it has a seal that is not yet spent, the seal's witnesses must be among those supporters. A memo that was not supported at the fence is erased.

Waiting clients can contradict a memo, as they can the operator.

## Seals stay

The plan was to delete seals if memos made them needless. They do not: a memo ends with the boot or the pod, and a seal is what lets a machine be rebooted beside a dead voter.

The two conflict in one case. A stops cleanly and names C. If its memo then let it go on with B alone, a copy of its sealed folder could later meet C, which saw nothing. The model finds that in 1,330 steps.
So a clean stop would have been worse than a kill. Now, when both others of three say that they stay, the seal names both, and the memo can go on with either.
A model acting as tester found the same fault in the survivor of an outage, whose seal named a voter that had died. That names both now too.
Of three that all stop cleanly, only the last two can still go on alone, even within one boot. Their seals must be good after a reboot, and no other pair may then pass them by.
The price: if that machine is rebooted, and one of the others dies meanwhile, it waits. Before, it waited only if the one that died was its witness.

## Four voters

A majority of four is three, and at most one disk is old, so two sound disks hold each promise. Any three that answer include one. So three whole disks complete a round, though none is known to be current. It holds for every even number from four.

An attempt first waits 0.3 s for the fourth. Without that, two old disks of four would lose writes even when all four run, which they did not before.
An empty or damaged disk among the three still waits, which keeps [blank machines](member-file.md) from reviving a membership.

`--trust-disk` is the operator's word given in advance, for a folder whose member file is its own and does not show it to be behind. It is off because it is false exactly when a machine is put back whole.

## What the model found

The model was changed first. Its first run refuted my rule, after 4,709 steps: I had asked only that a seal's witness *answer*. A replica that moves with its seal is seen by that witness alone, so the other voter supported its old memo.

| Check | Size | Result |
|---|---|---|
| Raft with memos and no operator, 3 voters, 3 terms, 1 restart | 667,026 states | Safe |
| The same with 4 voters, 2 terms, and one silent | 771,627 states | Safe |
| One silent of three | | A commit is lost |
| Seals, memos and an operator, 2 to 5 voters | 15,000 walks of 60 steps each | Safe |
| Seals, memos and one replica that moves and goes back | The same | Safe |
| No support; a supporter that has forgotten; a witness that only answers; an unsupported memo that is kept | Under 330,000 steps each | A stale memo is believed |
| Every history of three changes among five machines, with one machine put back beside blank ones | | No replaced membership recovers, by memos or with one of four silent |

The walks are weak among five voters. They did not refute "one supporter is enough", which fails on paper, in 20,000 walks.
Memos and changes of members meet only in the coarse model of the last row, and in the simulation of the real code.

## On real processes

The seeded simulation runs the real code. Its storm of memos passes seeds 0 to 599, and three other new storms seeds 0 to 459. With four voters, four of the earlier storms pass 200 further seeds each. The storm of memos is weak: it catches each of the two planted bugs in 5 and 7 seeds of 200, so each has a story of its own.

The [outside checker](../checking/outside-record-v8.md) got [a mode](../../experiments/checker/beside-a-dead-one.patch) that kills, reboots, rolls back, empties and replaces replicas beside a dead minority. I wrote those faults, and left its clients and its judge as they were.
Its three cores were shared with other work.

| Run | Faults | Reads | Writes | Promises broken |
|---|---|---|---|---|
| Three voters, seeds 1, 2 and 11, the last with TLS. The first had the weak trap | 175 | 637,297 | 81,067 | 0 |
| Four voters, seeds 1, 2 and 12, the second with TLS and only traps | 150 | 567,081 | 59,451 | 0 |
| Five voters, seed 3 | 30 | 129,181 | 8,324 | 0 |
| `-vouch -blank`, its own faults | 61 | 84,279 | 258,869 | 0 |
| `-members`, its own, with 25 changes of members | 46 | 151,372 | 16,270 | 0 |
| The control: `--trust-disk` on three, and a machine is put back | 1 | 87,571 | 25,059 | 4, as the manual warns |

The control passed at first. Waiting Go clients told the replicas how far the log had come, which stopped them, so the trap now hides those clients.

| From the start of the process to the next write | Each run's median | Longest |
|---|---|---|
| Three voters, a crash beside a dead one | 0.22, 0.24, 0.57 s | 0.57 s |
| Three voters, five crashes in a row | 0.26, 0.46, 0.86 s | 1.03 s |
| Three voters, a clean stop and then a death | 0.47, 0.21, 0.94 s | 0.94 s |
| Four voters, a crash beside a dead one | 0.25, 0.97 s | 0.97 s |
| Four voters, a power cut that loses one | 0.60, 0.88 s | 1.08 s |
| Five voters, five crashes in a row | 0.86 s | 1.11 s |
| Three voters with 2 million regions and no other load: the follower; the leader | 0.17 s; 0.93 s | 0.19 s; 1.23 s |

The last includes loading the map. A write of the memo takes 1.2 µs (`BenchmarkMemo`), which at 4,000 syncs a second is 0.5% of one core. Its effect at the rated load was not timed.

A restart in new process, IPC and mount namespaces went on when `/dev/shm` was kept, and waited when it was not. No systemd, Docker or kubelet was run. systemd's source binds the host's `/dev/shm` into a private `/dev`.

Two models acting as testers made about 190 rounds of faults under load, and found no loss. They found the survivor's seal above, and three log lines whose advice was wrong, such as `quarry recover` for a replica that had only moved.

## Where it ends

| Case | Why |
|---|---|
| A virtual machine that goes back with its memory | The memo goes back too. So does the running process, which has never been noticed: it does not start |
| A replica that was vouched for elsewhere, and goes back to its old machine | The voter that supports the old memo was never asked. The model finds it |
| Two replicas that go back so | They support each other. Striking off unproved supporters, as seals do, would make three of five wait after they all crash |

## A second tester

Another model tested memos, four voters, `--trust-disk` and [replacements](joining.md) for about 30 minutes, on real processes under load, and ran its random trials again after the fixes. It found no loss and no hang.

| Trial | Count | Result |
|---|---|---|
| A replacement beside crashes, wipes, pauses and the old member's return, among three to five voters | 54 | Each finished by itself |
| A power cut with one machine lost, and another sound, old, emptied or without its member file | 54 | It served or waited as the manual says |
| Bursts of kills and stops beside dead voters, also in the middle of a start, under long splits and snapshots | 150 | Each went on. Every size answer was of one whole split |
| A run without the memo, or on v0.7.0, and then the folder put back | 30 | Each waited |
| The time from a crashed replica's start to the next timestamp, beside a dead one | 20 | 0.09 to 0.48 s, with a nearly empty map |

It found three wrong pieces of advice, which are mended. A replica that was started at a new address was told only to found a new cluster, a newcomer that waited was offered `quarry init`, and one message passed over a silent voter.
