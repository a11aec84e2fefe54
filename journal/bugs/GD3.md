# GD3: a feed that asked for rare resolved timestamps expired in a short outage

**Found by** a model acting as a tester, in the fix of [GD1](GD1.md), before it was released.

**Cause.** The question that makes retention wait began at the last resolved timestamp given, which `ResolvedEvery` can hold back behind the retention point.

**Fix.** It begins at how far the feed has really been read, or before any change that still waits.

**Test.** `TestAQuestionBeginsWhereAFeedWithRareResolvedTimestampsHasBeenRead`.
