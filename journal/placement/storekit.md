# A kit for stores that replicate

**The problem.** A store with single copies needed 148 lines on `storenode`. One that replicated faced 28 rules and an example of 3,198 lines, where one slip lost a change in silence. The kit was drawn out of that example, and had to fit a library with no hook on followers, late news of elections, and fixed regions.

## Choices

Only the chosen designs were built. The others were turned down by argument.

| Question | Chosen | Turned down, and why |
|---|---|---|
| Who confirms | The kit asks, and adopts a region only on a confirmation that began after `Lead` and that no tick has passed | The store tells. "No tick between confirming and `Adopt`" would have stayed its duty |
| How | `Confirm` for each region, or `ConfirmAll` | Only the first: [raftstore.md](raftstore.md) measured 123 ms a tick for 3,333 leaders. Only the second: a plain store would have had to drop a region without a majority, so that its others go on |
| The order of a key's writes | One goroutine for each busy region takes a batch of timestamps, and proposes in order | A lock for each key allows a hot key one write for each round of Raft. One goroutine for the store lets a `Propose` that blocks hold up every region |
| How a write ends | Every peer calls `Applied` | `Propose` returns the outcome. That is one call fewer, but cannot show the commonest slip: `Lead` before the last term's writes are applied |
| A write that is proposed late | It carries its term, and fits no other | Checking before proposing. Only a store with one loop can do that atomically. A store that loses and regains the lead would commit below its successor's ticks |
| A follower's bound on timestamps | `Synced` gives the mark with a request for a timestamp, and saves again if that passes the bound | A hook on each message, which the example had and other libraries lack. The second save comes about once in 10 s |
| Saving the kit's record | One `SaveRecord`, which a store with a loop commits with its batch, in its `Turn` | A record of its own on every sync doubles the syncs. One from another goroutine could save a plan's name before its regions |
| A plan in a store without atomic saves | Its name is saved last, and no new region is served until then | Asking for all or none, which a store with a file for each group cannot give |
| A term without the library's | Any rising number, such as the index of the leader's first entry | A timestamp overflows a rank's 20 bits. The map's term plus one can be picked by two leaders |
| A broken rule | Stops the kit | Only returning the error. A store that ignored it would go on ticking for keys that it had lost |

## What changed in the example

- It had released and adopted a region at each split and merge. The kit moves only the keys that change hands.
- Before a change of voters it waited for a beat from each. The kit asks each for its copy, which needs no further method.
- A frozen region is resigned, and so is not reported until it thaws. An order for a resigned region waits, since the map gives each step only once.
- Two of its tests moved to the kit with their code, with the same assertions. Its storage is checked by `TestData`, since expiry is now the kit's.

`TestAtMost300LinesDealWithQuarry` counts all of quarry.go, and each other line that names the kit or a package of the SDK, but for `region`'s plain types. It leaves out how the example confirms its leaders, and its first elections after a restore, which are changes to its Raft.

## What it costs

Three stores, a replica, a feed server and the load shared 8 cores of a virtual machine, in alternating runs of 3 s. Other work went on beside them, and the noise is larger than any difference. Figures are thousands a second, in the order run.

| | Before | On the kit |
|---|---|---|
| 128 writers, 12 regions | 10.3, 7.7, 10.9, 10.0, 11.4, 8.8, 13.0 | 6.4, 8.5, 4.8, 9.4, 8.9, 12.4, 10.5 |
| 128 writers of one key | 13.5, 9.4, 12.4, 10.8, 14.0, 10.5, 15.2 | 6.1, 11.8, 4.4, 11.1, 11.3, 14.6, 14.3 |
| 128 readers | 34, 32, 29, 28, 32, 37, 31 | 21, 35, 20, 28, 27, 37, 44 |
| Stolen time in the last four, in seconds on 32 cores | 4.4, 0.8, 8.6, 2.0 | 2.1, 5.9, 0.9, 0.5 |
| 128 writers, 10,000 regions on one leader | 6.8, 5.5, 6.8 | 5.3, 6.5, 6.9 |
| That leader when idle, in ms of CPU a tick | 4.8, 4.8, 6.0 | 7.5, 5.5, 8.0 |

The two slow runs on the kit were slow in every row, and stolen time was not yet recorded. The idle cost is probably the list of copies that the kit takes each second.

## What the kit cannot mend

[ZS3](../bugs/ZS3.md) and [KC22](../bugs/KC22.md) are in the example's Raft.

## What others found

The second store was written by a model from the manual alone, and passed the suite at its first run. It had to guess twelve things, which are now in the manual or the comments. The ones that could have lost data:

- hashicorp/raft's `VerifyLeader` looks like `Confirm`, but counts learners and answers to earlier heartbeats.
- A copy that is dropped and admitted again has forgotten its votes. The example had always handled that, and the kit's rules had left it out.

It also lacked a client that keeps its connections, which is now `storehttp.KeptClient`, and had no use for a manifest in each step, which went.

The outside checker's `-nodes -raft -tls -long -seed 41` twice broke "feeds recover" on a busy machine. A lone voter that was ticked between saving a freeze and applying it fell asleep, so its merge never ended. That code is older than the kit. A group now wakes for each entry that it applies, and `TestARegionThatFreezesJustAfterATickIsMerged` fails without that.
Its logs also showed `storehttp.Guard` taking a caller that had hung up for one whose certificate was revoked. The kit hangs up on the voters that it no longer needs.

A tester lost a confirmed write by giving `Write` two keys: the example logged only the first, and `Applied` published the kit's own copy. The example now logs them all, and `Applied` compares what it is given with what was proposed.
Of eleven bugs planted in the second store, the suite missed seven. It now catches two more, and its comment names the races that it does not make.

| The outside checker, `-nodes -raft` | Result |
|---|---|
| Seed 4, at the first version and twice later | Held |
| `-tls -long`, seed 41, 21 runs before the fix of merges, most of them short | 15 held. Two had that stuck merge, the first by its signs alone. Three crashed a feed server, which has been fixed. In one a fenced subscriber's save gave `Canceled`, which was not explained |
| `-tls -long -for 120s`, seeds 41 and 52, after it | Held |
| The second store in its place: seed 4, and `-tls -surveys`, seed 7 | Held |
