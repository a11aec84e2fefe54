# KC18: a sound majority serves nothing until it is vouched for

**Found by** a model reading the project's records, and shown by one acting as tester.

**How it shows.** Two of three disks are sound, and there is no service: after a crash beside a dead voter, after all crash and two return, or after the witness of a clean stop dies.

**Cause.** The rule of [clean restarts](../clean-restarts.md): a replica does not vote until its disk is shown to be current.

**Still open: no fix has been tried.**

**Case.** `TestKC18_ASoundMajorityServes`, in test/known/core.
