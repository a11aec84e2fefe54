# Four of five may not go on after clean stops (open)

**Found by** a model acting as a tester.

**How it shows.** E stops. A restarts. The other four stop, and A, B, C and E start. All stay `recovering` until D starts. Nothing is lost.

**Cause.** At its fence A must assume that it has forgotten a later incarnation of E, so it no longer vouches for E's seal. Without E, the others are
each a witness short. A change of membership after E's stop voids that seal too.

**Considered, on paper only.** A could keep its own testimony, which [the model refutes](CO4-LE12-LE20.md) for three replicas. Or it could take over what
its answerers say of E. But a later E may have had its last answer from A's earlier life, and get B's only after B has answered A. A sound rule must allow for such
attempts under way, and the model of seals, in which an attempt is one step, cannot check it. The order has not been shown to be unsafe.

**Test.** `go run ./test/known CO7`, which is expected to fail.
