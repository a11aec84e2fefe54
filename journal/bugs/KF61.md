# KF61: a busy leader cuts the share of some reads

**Found by** a model reading the project's records. **Still open.**

**Cause.** While goroutines queue for the leader's cores, large reads and those over gRPC or HTTP are charged eight times their cost. That is what keeps heartbeats from waiting for them, since Go has no priorities.

**Tried.** Nothing new. [Without the rule](../requests/admission.md#readers-give-way-to-congestion), heartbeats beside a crowd had 40 to 59 ms, against 21 to 41 with it. Followers do not have it.

**Case.** `TestKF61_ReadsKeepTheirShareOfABusyLeader`, in `test/known/core`, on a simulated clock.

**A factor of 2,** which passes the case, was run against 8: one replica on two cores, 100,000 heartbeats a second, and 728 greedy readers, three times each in turn. The heartbeats' p99.9 was 17, 11 and 61 ms, against 12, 11 and 11, and the crowd got only 5% more sizes. So little congestion cannot show that 2 is safe for a full leader, and it was not kept. The case asks for cores that heartbeats need.

**Without the rule, again,** once `crowd`'s [other causes](../requests/crowd-causes.md) were gone: in one valid run each without feeds, fourteen seconds of sixteen had a heartbeat p99 of 37 to 100 ms. With it three were over 20, two of them for an eviction.
The crowd got 1.6 times the sizes for that. So the case cannot pass while P11 holds, on these cores. A crowded leader now also applies the rule during each collection.
