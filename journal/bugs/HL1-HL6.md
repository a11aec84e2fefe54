# HL1 to HL6: what the latest fixes had left, or brought

**Found by** a model acting as tester of those fixes. Each showed in every run but HL3, which did in 2 of 4.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| HL1, a loss | Kafka lost a topic's end while that was being filled. Markers then passed all 12 changes | [HK7](HK7.md)'s fix named the checkpoint in every bookmark, even one saved amid the refill | It is named only once the destination has been filled that far | `TestARefillThatMeetsALossBeginsAgain` |
| HL4, a loss | After a restore, receipts that were confirmed in order carried an expired subscription past it | [GS6](GS6.md)'s fix relied on the token's mark, which the first receipt cleared | The mark stays while the checkpoint has expired | `TestAnEarlierReceiptLetsNoLostOneIn` |
| HL5, a loss | A Go program with an open feed could save a lost cluster's timestamp | Any open feed vouched for any timestamp | It vouches only for what it has reached | The end of the test in `test/restores/origin_test.go`, which had asserted the hole |
| HL6 | A refusal asked for a receipt that it had just fenced | [NU7](NU7.md)'s check came after the takeover | It comes before it too | `TestAStartThatMayBeTheEndOfTheContentsIsRefused` |

**Cost.** One more read when a named feed starts from a timestamp.

## HL2 and HL3, narrowed

Slow clocks are set right. A feed that starts from a time of day misses writes if it does so before the jump is in the log (HL3), or if all replicas stop before then (HL2).

The jump waited for the next tick, up to a second. The leader now tells of it within 0.1 s, in a tick that counts no time. HL3's case passed once after that, and HL2's still fails. That wait is a real latency, so it has no test.
**The rest is open,** with [GR9](GR9.md). A fix is left to try: let the entry that first carries the jumped time say so itself, which needs no telling.
