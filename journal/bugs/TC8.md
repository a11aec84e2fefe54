# TC8: `recover` refused a survivor whose `identity` was damaged

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** One flipped bit made the only survivor "not a replica's data folder", and a replica started on it advised emptying it.

**Cause.** `Salvage` checked a file of which it used nothing.

**Fix.** The cluster's ID comes from the snapshot, and the advice says when to keep the folder. It costs nothing.

**Test.** `TestRecoverReadsASurvivorWhoseIdentityIsDamaged`.

**What failed, and wrong guesses.** Nothing.
