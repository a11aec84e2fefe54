# OW6: a returning store with many regions stops the others

**Found by** a model acting as tester.

**How it shows.** Three raftstores have 20,000 regions, and a follower restarts. For 45 s most writes fail and most regions lag.

**Cause.** Not traced. Probably each change of a link wakes every group, whose messages then make the link fail again.

**Still open: no fix has been tried.**

**Case.** `TestOW6_SometimesAStoreWithManyRegionsComesBack`, in test/known/stores.
