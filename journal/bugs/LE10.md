# LE10: `ErrOverloaded` for a write that was saved

**Found by** a model acting as a tester, with 2,400 saves at once on slow links.

**How it showed.** Up to 736 subscriptions existed whose creation had returned `ErrOverloaded`, which says that nothing was saved.

**Cause.** A call's error was that of one try. When time ran out it was the last whole try's, whatever had become of the others.

**Fix.** A write remembers whether any try may have been saved. Its error is then `ErrUnavailable`, unless the replicas say that their answer holds
for every try. Another final refusal keeps its own kind as well. A try that a follower turned away counts too, since a deposed leader's refusal looks the same.

**Test.** `TestAnErrorSaysWhetherAnyTryMayHaveBeenSaved`.

**Rejected.** Preferring the last try's error would leave the other order: a try that is lost, and then one that is refused.
