# GF1: a feed with previous values expired while its store was down

**Found by** a model acting as a tester, in the fix of [KN17](KN17.md), before it was released.

**How it showed.** A subscriber was 3 s behind when a store died, and another store took a write a second. Once the outage had lasted a window it expired, far inside `--max-wait`.

**Cause.** Retention waits for a question that has waited 2 s for a store. The client had one question about all that it had set aside, and began it again whenever another change was left out, so none lasted that long.

**Fix.** The client keeps a separate question open about the oldest such change, whatever else it asks. A server has retention wait at once for any question about keys that lag, so a question that is begun again leaves no gap.

**Tests.** `TestAQuestionStaysWithADeadStoreWhileOtherChangesAreLeftOut` and `TestRetentionWaitsAtOnceForAQuestionAboutStuckKeys`.

**Cost.** One more short question for each such subscriber.
