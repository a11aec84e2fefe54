# A sink guesses nothing about its destination

## The problem

A sink worked out from traces whose a folder or topic was, and over how many partitions its keys went. Each wrong guess was silent: [NF5](../bugs/NF5.md), [XS3](../bugs/XS3.md), [YB7](../bugs/YB7.md).
A successor with `--after` also marked an empty partition of a copied topic as complete. The choices below were made by argument, and each case was run on `kfake` or a folder.

## Whose it is

A destination that names no source was taken by any subscription with no ID. Now each needs `--after`, once. That costs one step for a sink that comes straight from v0.6.0.
`--after` is refused where only some of the partitions or parts with keys have a marker. An emptied partition counts as unmarked, since retention and an unfinished copy can look alike.
A folder with no marker at all still takes `--after`: its readers may delete every file, and v0.6.0 kept no other trace.
Retention can remove all of a name's markers while a reader still holds one. So contents go to a trimmed topic with no record of that name only with `--after`. That costs a step for a new name in an old topic.

## Over how many partitions

| Option | Verdict |
|---|---|
| Take the first record that gives a number, and count trimmed partitions as used | The old guess. It moved keys beside a neighbour with another number |
| Look for the subscription's own keys in the records | Not built: compaction and retention remove them |
| Refuse unless all the records agree | Leaves no way in for a subscription of v0.6.0 beside a wider neighbour, once retention has trimmed the neighbour's partitions |
| **Refuse likewise, and take `--partitions` only then** | Ships. The next record keeps the number, so it is needed once |

## Where the changes go

Two sinks of a group with different folders each took parts, and as parts moved, each folder got markers for changes that the other had. So did a lone sink that was aimed elsewhere for a while, as a relative path does from another directory.

| Option | Verdict |
|---|---|
| A sink compares the destination's last marker with the checkpoint | A crash leaves the marker behind too, an empty folder has none, and a webhook cannot be asked |
| Only a group's live workers must agree | Misses a restart that is aimed elsewhere |
| **The subscription keeps a number for its destination, from the first checkpoint that a sink saves** | Ships, from cluster version 8. The replicas refuse a part's save that gives another, so of two sinks that begin together only one ever marks |
| A flag to change the destination | Not built: it would stay in a unit file. `--after` the checkpoint says the same, and stops working once that has risen |

At first a part's save that gave no destination was taken, so that sinks of v0.7.0 could share a group during an upgrade. A Go worker then joined a group of sinks, and their folder lacked its part's changes.
Now such a save is refused if it raises the part's checkpoint. Sinks of v0.7.0 therefore stop once a newer one has saved, and it takes their parts. Until a sink has saved, the replicas cannot tell the two kinds apart.

A change of destination at first left each part at its own checkpoint. With one part stuck, which is a likely reason to change, the new folder lacked the other's contents and changes, though they followed `--after`.
Now the parts go back to the subscription's checkpoint. That only repeats changes if it is the same destination at a new address. Demanding the highest part's checkpoint would have skipped the stuck part's changes.

The refusal's advice, `--after` the checkpoint, also led into a copied topic that was behind, which then got markers past the changes that it lacked. A change of destination is now refused if the new one has markers, and they end before `--after`.
A whole copy can be refused too, since markers trail the checkpoint. The way out is the one after a restore: a subscription that is made again continues from the lowest last marker. A spare one is made first, since a drop would let the backlog expire.

That check at first applied only if another sink had moved the checkpoint last (MF2). After `quarry watch --consume` had taken some changes, the refusal's advice led straight back into the folder that lacked them.
Now it applies whoever had them, and also to a folder or topic that was used and never got a marker. A sink of v0.7.0 that is run in between counts as another subscriber, so its destination is refused too if its last marker trails.
Two cases are left as they were. `--after` past the checkpoint, into the subscription's own destination, is the operator's order to skip. And until a newer sink has saved, the replicas cannot tell a sink of v0.7.0 from any other subscriber.
