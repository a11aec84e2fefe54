# Claims that do not fit

An heir's offer stops its keys on a store that wrongly keeps them. The [bound on their memory](../bugs/KB4.md) dropped offers past 8 MiB, so that a feed could pass the heir's writes again.
A model found that by reading the change. With the longest keys it took 250 regions.

| Past the bound | Verdict |
|---|---|
| Forget further claims | Loses changes, with no error |
| One claim to the range around them all | Safe, but one sick store stops every other's feeds in that range |
| Widen each claim to whole pieces | Still over 100 bytes for each of millions of pieces |
| Have the map confirm | The map names the wrong store until the heir reports, which is the case that claims are for |
| Mark the pieces, until the store has nothing left to attach | Two heirs of one piece wait for each other for good |
| **Mark the pieces, and make the claims exact again from the lowest key up** | The mark fits in a piece's padding. The lowest keys are exact for every store, so some always go on |

A claim that the map has refused, and that is outranked, is simply dropped: it held nobody up.

**At the rated load** a store has 3,300 regions. A takeover of ten stores' regions by one that answers nothing stays exact, with keys of 32 bytes.

**Cost.** A marked piece stops as a whole, with the neighbouring regions of its store that it includes. If the claimant hangs, that lasts until it is disconnected. Marked keys go to another store only once the map names it.
At first the claimant needed that too, so that many handovers at once waited for their reports. `TestTooManyHandoversNeedNoWordFromTheMap` shows that.

**Checks.** The simulation was run with room for one claim. Eleven tests failed, all on how soon keys go on, or on their going on beside a frozen or wrong store. None lost or passed a change.
Given 60 ticks to settle, and without the frozen store, four of those passed 100 seeds. The others were not run so.

**Tests.** `TestEveryOfferHoldsUpAStoreThatKeepsItsKeysHoweverManyThereAre`, `TestKeysGoOnOnceTooManyWrongOffersAreWithdrawn`, `TestHeirsWithTooManyOffersDoNotWaitForEachOther` and `TestALargeTakeoverHoldsUpOnlyItsOwnKeys`.
