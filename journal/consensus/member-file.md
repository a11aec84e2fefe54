# What a data folder cannot know

## The problem

[Recovery](recovery.md) is safe within one membership. It did not ask whether that membership had been replaced, and three bugs came of it:

- A copy from when the cluster had one voter has nobody to ask ([MB1](../bugs/MB1.md)).
- A copy, a member that was down during a replacement, and an empty process at the removed member's address are all the voters of the old membership ([QU3](../bugs/QU3.md)).
- An emptied member obeys a repeated `quarry init` ([QU6](../bugs/QU6.md)).

No rule over folders and messages can end them. Each is byte for byte a state that must go on: a cluster of one that restarts, a crash of all with one lost disk, and a first `init`.
The replicas that know better may be down or cut off for any length of time. So either those three states wait for an operator every time, or something outside the folders remembers.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Step down at the first greeting, or wait for one | It leaves the time before it, or a cut |
| A lone voter needs a flag, and cannot grow while it has it | Every cluster of one must change its command line, and restart twice to grow. One that shrinks to one voter stops at its next crash. It does nothing for QU3, and a machine's image holds the flag too |
| An empty replica takes an ID only from one that serves | After a crash of all, none serves until the empty one has answered. One lost disk would need a vouch for each of the others |
| Remove a member only while all the others answer | A dead member could not be replaced, and one that is removed while down stays ignorant anyway |
| A file in the user's state folder | A service's user has no home, and a container's is gone at each start |
| A file beside the data folder, or wherever `--member-file` says | Chosen. It needs an upgrade step only from a lone voter whose folder is all that lasts, as in some containers. It is on another disk whenever the folder is a disk of its own |

## The rules

The *member file* has the cluster, the ID, the newest committed membership, and the term and commit index that the folder has saved. It is written at each recovery, change of members and clean stop, and a second after the last write if more has been committed.
It may lag, but all that it says has been true, so a stale one does no harm.

**A machine lends no weight to a history that its file contradicts.** `memberRecord.judge` decides that, for a folder and for an offer of an ID alike.

| The history is | A start, and so a vouch | `recover` | An empty folder that is offered it |
|---|---|---|---|
| *Behind:* this member's, with less than it once saved | Counts as damaged | Needs `--incomplete` | Is refilled, and counts as lost until then |
| *Foreign:* of another cluster, which is not known to follow the file's | Is refused | Needs `--incomplete` | Joins only one that is new or has a leader, and so revives none |

`restore` reads no file, since it only seeds a folder. `init` has no history to judge, and goes by the file's members:

- A file is one replica's, which locks it while it runs ([CZ1](../bugs/CZ1.md)).
- A blank cluster is not founded with a replica whose file names a member that is not among the founders.
- A replica learns the file's membership before it answers. An empty one takes no ID that the file shows as removed.
- A folder records that it has had a file, and where. **If that is missing, a lone voter waits to be vouched for.** Others go on, and write a new one.
- A lone voter whose log has a second voter from v0.7.0 syncs the file before anything can commit among two. All other writes are in the background, and are repeated and shown in the status until they succeed.

Three more rules need no file:

- When all answer and just half of the disks are whole, one of those must be current or vouched for.
- A replica that is removed or empty gives out no ID.
- An ID is on trial until a recovery under it succeeds, which is what shows its source to be current. Until then a newer membership replaces it, and so does another cluster if no round is complete after 2 s.

## A machine that is put back or emptied whole

A snapshot of a machine puts its file back too, and a new machine has none. Up to v0.7.0, one such snapshot was enough for MB1 and QU3. The argument above says that the harmless twin of each state must then be given up, so two were:

| Rule | What it ends | Its price |
|---|---|---|
| The voters never grow from one or shrink to one. | MB1, and the QU6 of a script that still names only the first replica | Growing takes `quarry recover` and `quarry init`. A lone voter is moved, not replaced |
| Among three or more voters, an empty folder without that member's file joins only a cluster that is new or has a leader. | QU3 with a blank machine | A blank machine counts as silent, so after a crash of all the others need a vouch |

| Option | Why not |
|---|---|
| The second rule for pairs too | A pair with one blank machine has no leader, and would need `quarry recover`. The rule about half of the disks already covers pairs |
| A recovered replica may give out the ID, with or without a leader | One that was cut off during the replacement is recovered, and as ignorant as one that was down |
| A change of members needs every other voter | Two dead voters of five could not be replaced |

A machine that declines an ID would have been free for `quarry init`, which a greeting used to prevent. So it refuses a blank founding until 2 s after the last such greeting.
A cluster was new while its replica knew of no commit. But a commit index is saved only with later entries, so a copy from just after `quarry init` passed for new in 60 seeds of 60. It is now new until its log has an entry, by when every founder has its ID.
At first one greeting from a replica that knew a leader was enough. A model acting as tester froze the leader, replaced a member, put another back, and thawed the leader beside a blank machine: the old members served without a confirmed write, in three runs of three.
So the greeting now has its sender's clock, and when it sent its last read request that a majority confirmed. A blank machine waits for one that was sent after the first greeting it got, which no freeze can fake. A bound on the age would not hold for a suspended machine, whose clock stops. Greetings from v0.7.0 lack this, and are believed.
`TestALeaderThatWasFrozenRevivesNoMembership`, written afterwards, searches freezes among three and five voters. It finds that rule safe, and both a known leader and a bound on the age unsafe.
It also needs a greeting to be no older than the machine that gets it. The code made it before dialling, so a leader frozen in a dial could still pass. It is now made once the connection is open. A relay that held a connection for a later machine [still undid that](../bugs/KN6-relay.md).
Two blank machines of four now need `quarry recover`, where v0.7.0 refilled them.
A learner that v0.7.0 left joining a lone voter gets no vote. A cluster that has already grown keeps the checks for a lone voter's file.

The commit index in the file is the lower of what is committed and what is synced, which no crash and no leader takes away. So a sound folder is never behind it, and the simulation checks that at every start.

## Where it ends

| Case | It takes |
|---|---|
| MB1 | A whole machine from when it was a cluster of one: before `quarry recover`, or before v0.7.0 grew it |
| QU3 | Every machine of the old membership that knew of the change put back whole, which is at least two |
| QU6 | `quarry init` with only blank machines, and no other member able to greet them in the 0.6 s that it waits |
| [KC5, KC6](../bugs/KC5-KC6.md) | The file gone or put back. Or a copy from the last second before a crash, or from while the file could not be written |

The last second could be closed by syncing the file at each commit, which makes it a second log, with the same question about that one.

## The checks

`TestNoOutdatedMembershipRecovers` searches every history of three changes among five machines, with every minority of lost disks. It has no terms or entries.
It shows the rules safe, each weaker one unsafe, and the second row above. It was written after the code, and refuted my claim that two voters are safe without files: not if both return on copies, which are a minority once there are five.
`TestOneMachineThatIsPutBackBesideBlankOnesRevivesNoMembership` ran before the two later rules were coded. It finds them safe together, and unsafe without either or with two machines put back.
`TestSeedsWithGrowthAndShrinking` runs the real code from one voter to five and back, with slow loads, disks from any earlier membership, empty processes at old addresses and restarts during refills.

The new writes moved the simulation's random draws, and a failover among five then took 274 ms, against a limit of 260. The first candidate was behind two voters, neither of which could know that it had lost, so both waited for their turns.
A candidate that has lost now passes its turn to the voter that refused it last.
