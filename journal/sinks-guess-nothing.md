# A sink guesses nothing about its destination

## The problem

A sink worked out from traces whose a folder or topic was, and over how many partitions its keys went. Each wrong guess was silent: [NF5](bugs/NF5.md), [XS3](bugs/XS3.md), [YB7](bugs/YB7.md).
A successor with `--after` also marked an empty partition of a copied topic as complete. The choices below were made by argument, and each case was run on `kfake` or a folder.

## Whose it is

A destination that names no source was taken by any subscription with no ID. Now each needs `--after`, once. That costs one step for a sink that comes straight from v0.6.0.
`--after` is refused where only some of the partitions or parts with keys have a marker. An emptied partition counts as unmarked, since retention and an unfinished copy can look alike.
A folder with no marker at all still takes `--after`: its readers may delete every file, and v0.6.0 kept no other trace.

## Over how many partitions

| Option | Verdict |
|---|---|
| Take the first record that gives a number, and count trimmed partitions as used | The old guess. It moved keys beside a neighbour with another number |
| Look for the subscription's own keys in the records | Not built: compaction and retention remove them |
| Refuse unless all the records agree | Leaves no way in for a subscription of v0.6.0 beside a wider neighbour, once retention has trimmed the neighbour's partitions |
| **Refuse likewise, and take `--partitions` only then** | Ships. The next record keeps the number, so it is needed once |
