# NM2: after a reset, a true leader with a counter and no position stays out

**Found by** a model acting as a tester, on the programs of 65f84684. A replica of v0.6.0 lets that leader in at once.

**How it shows.** A wrong report had the next term and a high counter. The range is reset, and the owner returns. Later the store that the wrong report named truly wins that term, and counts from 1.
After 45 of its reports in 45 s, lookups still name the last leader, which has been silent for as long, and `quarry status` advises no reset. A second reset lets the leader in.

**Cause.** The report matches a [revocation](../ownership/after-a-reset.md), so it needs a higher counter, or a position after its refusal. A store of v0.6.0 gives no position.
The wait of 30 s is only for a sender with no counter, or for an earlier version than the one taken ([VR8](VR8.md)).

## Closed in v0.8.0

A report without `seen` is invalid. [Refusing older programs](../operating/older-programs.md) has the rule and its tests, which replace any known case named above.
