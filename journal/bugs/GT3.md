# GT3: the upgrade had no step for an HTTP consumer that gives an earlier receipt

**Found by** a model acting as a tester, on the fixes of this release.

**How it showed.** A consumer confirmed by POST, and reconnected with a receipt that it had kept from earlier. After the upgrade it got changes that it had confirmed, where v0.8.0 went on from the checkpoint.

**Cause.** Since [JF8](JF8.md) a stream begins where its consumer asks. Going on from a later checkpoint skipped changes for a consumer that had lost them.

**Fix.** The behaviour stays, since it repeats where the old one lost. [The upgrade](../../docs/upgrading.md) has the step: reconnect with your last receipt.

**Cost.** Such a consumer must change, or it gets repeats, and `expired` once that receipt is behind the retention point.

**Test.** Only the manual changed.
