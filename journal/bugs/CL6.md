# CL6: stores dialled a dead gateway with no pause

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A gateway that stores had drawn in place of a slow one hung, and died. They dialled it over 1,000 times a second.

**Cause.** The drawn gateway was tried until it answered, listed or not. Once it was unlisted, each step dropped its backoff and added it anew.

**Fix.** It is tried only while the replica lists it, like every other. That costs nothing.

**Test.** `TestAGatewayThatWasDrawnIsLeftAloneOnceItIsUnlisted`.
