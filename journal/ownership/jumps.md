# Only the operator makes the counters jump

**Problem.** A restore starts its counters above floors that follow from the backup and the clock. A store that registered with a bound of up to an hour ahead moved a counter past those floors, with nobody told. If that store was then lost with the replicas, a restore handed its numbers out again (part of RT1 and RT2).

| Option | Result |
|---|---|
| Keep the hour, and raise every restore's floor by it | Timestamps would not tell the date for an hour after any restore, and an hour's lead after that would need two |
| Refuse whatever is above the next restore's floor | A store that rounds its bound up by the allowed minute would need the operator after every restore |
| **Wait out up to a minute, and refuse the rest** | Chosen. Timestamps already waited so. IDs now do too, and past that minute both need `quarry raise-floors` |

`TestNoStoreMovesACounterPastTheNextRestoresFloor` tries leads from 0 to two hours, for both counters, on open and closed clusters. Under version 7 the leads of 50 s (IDs) and of 3 and 30 minutes pass the next floor.

The rule is applied from the log, so it starts at cluster version 8.

**A trap.** A restored cluster takes an ID above its own as proof that the lost one had jumped, and passes all that it can have handed out since. Raising the floor to exactly that ID would have hidden the proof from an open cluster. So the refusal advises the floor after that allowance. At first an ID that was under a minute ahead still brought that jump with nobody told ([AW1](../bugs/AW1.md)), so a restored cluster now refuses every higher ID.

**What is left** is a jump by `raise-floors`, or by most clocks, after the backup. It is in the [fault model](../checking/fault-model.md).

**Cost.** A restore from before such a jump now needs one more command, which the refusal and `quarry status` print. The tests that let a store make such a jump now expect the refusal first, and follow its advice.

## A counter that v0.6.0 lowered

v0.6.0's upgrade could lower the ID counter ([BR2](../bugs/BR2.md)), and left no sign. So every cluster that has handed out an ID takes a restore's floor on entering version 8, as one from version 5 already did. Its new IDs then have 18 digits. No smaller jump is provably enough, and nothing in the state tells a cluster that was founded on version 6 or 7 from one that was upgraded.
