# WR3: with no counter and no position, a second late copy evicted the owner

**Found by** two models acting as testers, on the programs of 68288a38. It came with [the rule for resets](../ownership/after-a-reset.md), and v0.6.0 kept that copy out.

**Cause.** Coming again after a refusal was taken for an owner's sign, though a retry does that too.

**Fix.** For such a sender, the earlier rule is back: it gets in only once the regions that it would replace have been silent for 30 s.

**Cost.** That threshold stays for those senders. While an old copy goes on reporting, such an owner needs a second reset.

**Tests.** `TestALateCopyOfWhatAResetTookStaysOut` and `TestAnOwnerWithNoCounterReturnsOnceTheOldCopyFallsSilent`, in their earlier forms.
