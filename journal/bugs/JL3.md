# JL3: after a restart, subscribers held the memory that their regions needed

**Found by** a model acting as a tester, with real servers.

**How it showed.** A server accepted 1,320 subscribers before it had attached 700,000 regions. About 510 of them then stood still until others left.

**Cause.** Regions borrowed only what subscribers had left free.

**Fix.** Regions take what they need, up to their most. The subscribers' pool is then in debt: it admits nobody, and subscribers are sent away with a retryable error until it is level.
To borrow the most until attaching pauses would have covered a restart, but not a larger shard.

**Tests.** `TestRegionsWaitForMemoryAndSayHowMuch`, in `internal/feed/capture`, and the test of debts in `internal/feed/delivery/shares_test.go`.

**Cost.** A full server whose map or shard grows sends some subscribers elsewhere.
