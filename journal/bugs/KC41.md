# KC41: random terms were checked for progress only at the end

**Found by** a model that read the project's records.

**Cause.** A frozen store with too high a rank holds its keys while it is connected, which is [KC21](KC21.md).

**Fix.** `TestTermsAtRandomHoldNothingUpOnceAFrozenStoreIsGivenUp` freezes a store four times in each history, drops its connections as a server does, and requires that all other keys catch up. It passed 750 seeds, without `-race`.
