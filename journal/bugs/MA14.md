# MA14: any subscriber could take a subscription that an administrator consumed

**Found by** a model acting as a tester.

**How it showed.** Another subscriber resumed it, fenced the consumer and moved its checkpoint, so the consumer missed changes.

**Cause.** An administrator had no name as an owner, so its resume left the subscription open to all.

**Fix.** From cluster version 5, the first to resume it or raise its checkpoint owns it, under its certificate's name, whatever its role. So a consumer that
runs through the upgrade owns it from its next checkpoint. A save that does neither no longer makes a subscriber the owner.
The cost: once an administrator has consumed one, it must give it to the subscriber that is to follow.

**Test.** `TestAnAdministratorOwnsWhatItConsumes`.

**Rejected.** A flag for "resumed with no name" would also be set without TLS, and shut every subscriber out once TLS was turned on.
