# The cluster version

## The problem

New commands and stricter rules have to begin at the same log position on every replica, while the
binaries are replaced one at a time. At 8bd4cbb there was no way to do that, and a replica that met
an unknown command made it worse: `Apply` could not return an error, so the applied index moved on
and reads passed the barrier without the entry until the process had exited.

## Options

| Option | For | Against |
|---|---|---|
| A command that raises the version, proposed by a loop on the leader (as etcd does) | Explicit in the log; works on an idle cluster | A new cluster serves under the old rules until the loop has run, so the first reports after `init` could do the damage that the new rules prevent. One more goroutine |
| An operator's command that finalises the upgrade (as CockroachDB allows) | A way back for as long as the operator likes | Until someone types it the fixes are off, so the default is the unsafe one |
| **The version is the first byte of every entry** | No command, no loop and no window: the first entry written after the last member is upgraded is under the new rules. That byte already was the entry's format, so the old binary refuses it with a clear message | An idle cluster keeps its version until the next write. No way back after that |

The third was built. Neither of the others was, as nothing between them needs measuring: the cost
on the write path is one atomic load an entry.

Replicas learn each other's newest version from the greeting on their connections, where the old
binary ignores the field and sends none. Learners count, since they apply the log too. A member that
has not been heard from counts as old, and one that is lost for what all knew then, so a dead one holds the upgrade until it is removed.

The version in force is the highest in the log so far, not the last entry's. A new leader may not
yet have applied its predecessor's entries or heard from every member, and then stamps a lower one.

## A failed apply

Returning the error was not enough. Work queued behind the failed entry still runs, and a snapshot
among it would have saved a state without that entry under a later index, for good. So the core
wraps the state machine in one that passes nothing on after a failure.

## What the old rules cost

Logs written under version 1 must replay as they did, so the state machine keeps the few branches
where version 1 differs. A snapshot's format is the version in force, which lets an old replica be
refilled by a new one in the middle of an upgrade. `TestUpgradeOneReplicaAtATimeUnderLoad` does
that, with the released binary built from its commit.
