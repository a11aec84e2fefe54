# LF2: two lone sinks that start together can both end

**Found by** a model acting as a tester, in one run of 18.

**Cause.** A sink looks at the subscription's destination, and then resumes it. If another saves its own destination between the two, the resume fences that one, and its answer makes this one refuse.

**Fix.** From cluster version 9 a resume is refused if another has come since its sender's read, or if it names another destination: see [conditions](../subscriptions/conditions.md). Letting a fenced sink resume again would have let a replaced one take the subscription back.

**Cost.** None.

**Test.** `TestOfTwoSinksThatStartTogetherOneGoesOn` holds the resume back in a relay.
