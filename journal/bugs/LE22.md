# LE22: a subscription's new owner could shorten its TTL

**Found by** a model acting as a tester.

**How it showed.** An administrator gave a subscriber's subscription to another, which cut its TTL to a second.

**Cause.** The flag that says that the owner created it outlasted a change of owner.

**Fix.** From cluster version 5 that change clears it. The creator's name is not kept, so one that is given its subscription back counts as a new owner,
and a subscription that changed hands before the upgrade keeps the flag.

**Test.** `TestANewOwnerCannotShortenTheTTL`.
