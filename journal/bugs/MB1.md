# MB1. A copy from when there was one voter served by itself

- **Found by** a model acting as tester, with real processes.
- **How it showed.** A cluster grew from one voter to three. The first came back on a copy from before, elected itself beside the true leader, gave old epochs and repeated IDs.
- **Cause.** The only membership that the copy knew was itself, so its own answer was enough.
- **Fix.** The [member file](../consensus/member-file.md) remembers the growth. A lone voter that lacks its file waits to be vouched for.
- **Cost.** A lone voter whose folder is moved without the file needs one `quarry member vouch`. One that is put back to an older copy needs `quarry recover`. The bug remains if the file is put back too, where no fix is possible.
- **Test.** `TestACopyFromWhenThereWasOneVoterDoesNotServeAlone`, `TestSeedsWithGrowthAndShrinking`.

## On Kubernetes

The manifest kept the file on the data volume, so a snapshot of that put both back. It now has a volume claim of its own, and the systemd settings a folder of their own.
An `emptyDir` would be lost with each pod. It costs one small volume for each replica, and a StatefulSet of v0.6.0 must be created again, since its claims cannot be changed.
`TestTheManifestKeepsTheMemberFileOnALastingVolumeOfItsOwn` reads the manifest.

## What no rule can tell apart

In one history, the only voter loses power and starts again: it must serve. In the other, its machine is copied at that moment, the cluster grows and takes writes, and the copy is put back while the others are out of reach: it must not.
It reads the same bytes and hears nothing in both. Only having every cluster of one wait for an operator at every start is safe in both.

## A second reading

Another model tried to break the argument, on paper. It holds for a snapshot of a volume or a machine, with the others out of reach. It does not cover two narrower cases, and no remedy for them was built:

- If the others can reach it, waiting 0.6 s for a greeting would expose the copy, as it does for `quarry init`. Each start of a cluster of one would take that much longer.
- A member file that was put back by copying has another inode. So has one that was rightly moved, which would then need a vouch.

## Since v0.8.0

The voters no longer [grow from one](../consensus/member-file.md#a-machine-that-is-put-back-or-emptied-whole), so no such copy is of the same cluster. `TestTheOnlyVoterTakesNoOther` shows it. A copy from before v0.7.0 grew a cluster must be destroyed.

## The copies that v0.7.0 left

Those still served beside their cluster. The twin that "must serve" is now given up for them too. **A lone voter waits for a vouch while its state is below cluster version 8,** unless this release founded it.
From that version no release can grow it, and the first write raises it there, so the vouch is needed once.

- **Tried.** On paper, waiting 0.6 s for a greeting: it leaves the copy whose cluster is out of reach, and slows every start of a cluster of one.
- **Cost.** One vouch when a cluster of one is upgraded from v0.7.0 or earlier, or from a v0.8.0 that never took a write. One more field in the identity file.
- **Left.** A snapshot that has the old program on it runs that program. No later release can change what it does.
- **Test.** `TestUpgradeHasAMachineFromBeforeItsClusterGrewWait`, `TestUpgradeAsksALoneVoterForOneVouchAtMost`.
