# Which losses cannot be avoided

## The problem

Some twenty known losses were held to be beyond any system. Most of those arguments came from whoever had failed to fix the bug.
So a model that wrote none of the code attacked each, by reading the code, its page and its case.

An argument stood only if two histories look the same to every surviving part, and either refusing both is unacceptable or the operator has been asked.

## What fell

| Claim | The evidence that was ignored | Now |
|---|---|---|
| [ZR11](../bugs/ZR11.md) | The replicas see a store set `InheritsExpiry` late. | They remember when. |
| [SK3](../bugs/SK3.md), for topics | A topic whose markers are gone does not start at offset 0. | It gets no contents unasked. |
| [RT2](../bugs/RT2.md), with a name | An expired subscription has been given no timestamp by this cluster. | Such a resume is refused. |
| RT2, in a shell | The manual said to name the cluster, and `quarry watch` could not. | It has `--cluster`. |
| [PN8](../bugs/PN8.md) | A leader notices a lost peer within a second. | A cordon waits for its word. |
| [GC2](../bugs/GC2.md) | A store knows what it holds, whatever the map says. | A cordon compares the two. |

[KF2](../bugs/KF2.md) went with the flag that caused it.

## What stood

These are the [fault model](../../docs/guarantees.md). Each bug's page has its two histories.

| Bugs | Remedy considered | Why not |
|---|---|---|
| KC5, KC6, QU3 | Heed the position of a client that ran through the rollback | It is only a veto. It comes too late unless every start waits for clients, and one store could hold a cluster shut. |
| QU6, BR7, RT5, KC10 | Ask | The command is already the operator's word. |
| RT3, RT4 | A flag that says that the folders are the newest | Rolls give only lower bounds, so every restore would need it. Naming the stores is that word. |
| RT1 | `raise-floors` takes a backup | An earlier one can still be restored, and clocks jump without it. |
| RT2, without a name | Every resume must name its cluster | Another system could, so this is a choice. It would break each program that saves a bare timestamp, on any cluster that was ever restored. The loss needs RT1, and a range that only lost stores held. |
| KF1 | Wait for every store's tick | Any dead store would stop all feeds. |
| KF4, SK3 for webhooks | None | A receiver answers the same whether or not it heeds the headers. |
| OT1 | Refuse timestamps until clocks agree | One wrong clock would stop every store, though order is never at risk. |

KC13 is a delay, and KC14, KF5, KF6 and PL14 end in an honest error. KF9 was never reproduced: a true gap is likely, and not shown.
