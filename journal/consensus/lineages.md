# Lineages: what a forced recovery leaves behind

Lineages and the forced recovery have since been deleted: see [vouching.md](vouching.md).

## The problem

A forced recovery may go on from a log that lacks committed entries. The same terms and indexes then name other entries
than on the replicas that were absent, and all of Raft's checks compare only those two numbers. At 94ca7c1 nothing marked the fork.
The repair of the counters was a later command, owed only in memory.

## The rule

Each fork begins a **lineage**: a new Raft group, with a random ID, whose first members bring their logs. The `identity` file
and every greeting hold the list of forks, each with its first term and the end of the log it goes on from, its *base*.
Raft's messages, snapshots and gossip about the members count only within a lineage.

1. The replica that is given the command first tries the [ordinary proof](recovery.md). If that works, nothing forks.
2. Otherwise it surveys every member, of any lineage. The *source* is the voter with the best log: by the number of forks before its last entry, then as Raft compares.
   So a fork that has written nothing outranks nobody, and nor does an empty replica.
3. The *founders* are those whose logs Raft can turn into the source's: none of their terms is used twice, and the source has all that they committed.
   They must be a majority. The survey ends in a refusal if anyone has a leader, if a voter runs an earlier release, if two unrelated forks both have entries,
   or if the rest are a majority of a later membership that anyone knows of.
4. Each founder saves the lineage, unless its incarnation, term or log has changed since it answered. It has promised nothing in the new group,
   so it is fenced at once, with the base as its floor. It forgets what gossip said of the members, and connects anew.
5. A leader that has applied its predecessors' entries proposes the *opening* entry, if the state lacks it. Until that is applied no replica serves and no proposal is taken.
   The duty is thus a difference between two things on disk, and no crash loses it.
6. A replica without a leader challenges any other lineage that it hears from. If that completes a linearizable read after the challenge, the replica moves its
   log to a subfolder and starts again as an empty disk of that lineage. A deposed leader cannot pass, as it could with a mere claim.
   A log with entries of a fork yields only to that fork or its descendants.
7. Each ping, and all gossip, names the last lineage that its sender knows to have opened. A replica of an ancestor then saves that it is given up, and leaves Raft, even if it has a leader.

Later starts use the ordinary proof, with three additions. The floor must reach the base. A member of an *ancestor* lineage answers as an empty disk, so that a
whole restart needs no second command. A majority must be of the lineage itself. A member of a descendant never answers, or one old copy could revive what was given up.

## Options

| Option | Why not |
|---|---|
| A term that no earlier history can have | It mends log matching, but a follower still answers an append below its commit index with that index, and gossip still brings back lost members |
| A counter of recoveries | It can be higher on the side that was given up |
| Only the source keeps its log | The usual forced recovery loses nothing, and would then leave one copy and refill every replica |
| Going on with any majority for five seconds, as before | Whoever is forced by another's request forks without knowing that it has |
| Emptying the state in place | The tree, the index and every watch would have to go back to a lower position. Opening the replica again is what a start already does |

## What the simulation found

`TestSeedsWithForcedRecoveries` has a bare majority save writes, terms and new members, and takes them from all that stay. An operator forces whichever replica
asks for it, while disks fail in mid-step and the absent return, restarted or only thawed. On 94ca7c1, with the oracle reset at each command, 40 of 100 seeds failed.

| Seeds, of a few hundred | Mistake in the first design | Fix |
|---|---|---|
| 1 | The source crashed before it saved the lineage, and answered as an empty disk. The others went on without its log, and a learner kept commits that they lacked | The floor must reach the base |
| About 20 | An empty replica that had joined the wrong side knew no address, so it could not challenge | Until it knows its members, it borrows the address of whoever greets it |
| A few | Two of four voters entered a lineage. They passed the proof with the others' answers, could elect nobody, and never counted as stuck | A majority must be of the lineage |
| A few | Replicas in three lineages each advised `quarry recover` | The status names the other side, and the command that joins them |
| 2 of 10,000 | All but a running survivor entered a lineage empty, and restarted. They knew no members to survey, and the survivor was not recovering | A replica that other lineages have left without a leader can be forced too |

## What it costs

- A member that took no part is refilled even if nothing was lost, and its old log takes room until someone deletes it.
- The cluster version rises to 5 at once, and earlier releases are shut out.
- A learner's log is never the source, since it cannot campaign. What only it holds is set aside.
- A majority of a lost membership serves until it hears of the fork. [Nothing can tell it](../bugs/TE5.md) from a cluster that is cut off from a minority.
- The model in `internal/consensus/model` does not cover forks.
