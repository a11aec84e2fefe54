# GG3: guides denied tenants

**Found by** a model acting as a tester, in the fix of [SM9](SM9.md), before its release.

**How it showed.** A client with a prefix in its certificate never found replicas that had all moved, and each guide logged a denial.

**Cause.** The question took the right to read the whole cluster.

**Fix.** It takes the right to ask for a replica's status, which has the same addresses.

**Test.** `TestAnyRoleMayAskAndOnlyAReplicaIsBelieved`.

**Cost.** None.
