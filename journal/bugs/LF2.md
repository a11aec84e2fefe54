# LF2: two lone sinks that start together can both end

**Found by** a model acting as a tester, in one run of 18.

**Cause.** A sink looks at the subscription's destination, and then resumes it. If another saves its own destination between the two, the resume fences that one, and its answer makes this one refuse.

**Why it is open.** The replicas would have to refuse a resume that names another destination, which changes how a command is applied. Letting a fenced sink resume again would let a replaced one take the subscription back.

**Case.** `TestLF2_*` holds the resume back in a relay.
