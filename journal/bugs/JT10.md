# JT10: a replica that got no log asked nobody for revocations

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** A learner that could dial the others, but not be dialled, gave status, metrics and profiles to an administrator 12 s after its revocation.

**Cause.** It asked the other members only until it first served.

**Fix.** It asks each second whenever its own check of health fails, which covers a disk that hangs too.

**Test.** `TestAReplicaThatGetsNoLogAsksTheOthersForRevocations`.

**Cost.** A handshake a second with each member, while a replica does not serve.
