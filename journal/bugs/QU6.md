# QU6. A repeated `init` founded a second cluster

- **Found by** a model acting as tester, with real processes.
- **How it showed.** A cluster had grown from one voter. That one's folder was emptied, and its script ran `quarry init` again before the others had dialled it.
- **Cause.** An empty folder cannot tell whether it is new.
- **Fix.** Its [member file](../consensus/member-file.md) names the other members, and founding is refused. For a machine without the file, `quarry init` first gives a running cluster 0.6 s to greet it.
- **Cost.** Each `quarry init` takes 0.6 s longer. To found a blank cluster at other addresses, the file must be deleted too. The bug remains if the file is gone and no other member is within reach, where no fix is possible.
- **Test.** `TestAnEmptiedMemberFoundsNoSecondCluster`.

## What no rule can tell apart

In one history, an operator runs `quarry init` on a new machine. In the other, that machine replaces a member whose cluster is out of reach. It has no file, hears nobody and gets the same command in both, so refusing the second means that no cluster can be founded.

## A second reading

Another model tried to break the argument, on paper. It holds. Only something that the operator supplies anew for each cluster could differ, and a script that is run again would supply the same.

## Since v0.8.0

The voters no longer [grow from one](../consensus/member-file.md#a-machine-that-is-put-back-or-emptied-whole), so a repeated `quarry init` names the other founders, and is refused unless they all answer as blank. What is left is an `init` that names only blank machines.
