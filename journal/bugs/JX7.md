# JX7: a clean restart of MinIO ended the sink

**Found by** a model acting as a tester, on the programs of 53a99d6f.

**How it showed.** The sink exited with `ClientDisconnected`.

**Cause.** MinIO answers 499 while it stops, and a status from 400 to 499 counted as final.

**Fix.** 499 is tried again, as is a body that was damaged on its way.

**Cost.** None.

**Test.** `TestThirdPartyS3ThatIsStoppingEndsNoSink`.
