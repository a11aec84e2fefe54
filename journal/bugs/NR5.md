# NR5: a backup that had rejoined under v0.6.0 always won

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A survey granted it, though the true folder had rejoined too, under a lower ID.
- **Cause:** The fix of [VC1](VC1.md) ranked a spare without a mark highest.
- **Fix:** That part is undone, and marks count only if both spares have one. Nothing says how old such a spare is, so the lower ID wins, as it did before.
- **Later:** The backup still won if it had the lower ID. Now no mark ranks a spare, and the operator picks: see [restore-refusals.md](../ownership/restore-refusals.md).
- **Test:** `TestAPlanAgreesWithAJudgementOfEachKey`, in internal/replica/plan.
