# VR14. `init` gave up on a replica that paused

- **Found by** a model acting as tester, with real processes.
- **How it showed.** It failed after a few seconds of its 30. Beside load, the simulator failed to found its cluster too.
- **Cause.** Each replica was asked once, for 2 s. Local clusters and fleets allowed the whole call 10 s.
- **Fix.** The replica repeats a call that times out, until shortly before its caller's deadline. Local clusters and fleets allow two minutes, in place of a retry that went by the error's text.
- **Cost.** Founding takes nearly its whole timeout to name a replica that stays silent.
- **Test.** `TestInitOutlastsReplicasThatAreSilentAtFirst`.
