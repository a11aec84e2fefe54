# JX12: a reload turned the sink's synchronous commits off

**Found by** a model acting as a tester, on the programs of 53a99d6f.

**How it showed.** After `ALTER SYSTEM`, a reload and a crash, the table was behind the checkpoint.

**Cause.** The setting was forced only if it was off when the session began.

**Fix.** Each transaction sets it.

**Cost.** None that could be measured.

**Test.** `TestThirdPartyTableOutlastsTheDatabasesSettings`.
