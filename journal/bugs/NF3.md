# NF3: a webhook that is slow to fail long requests got few changes

**Found by** a model acting as a tester, on the programs of 61b0db39. The fix of [VF1](VF1.md) brought [YB4](YB4.md) back for a slow 504. For silence the bug is older.

**How it showed.** 70 of 1,600 changes arrived in 150 s.

**Cause.** Each try at a longer request cost 30 s, and the sink made one after at most 64 quick successes.

**Fix.** The rule keeps VF1's evidence and YB4's measure. Only when two growths in a row have failed is length the cause. Requests then stay short for eight times as long as the failed ones took, without the pauses. That is time on the clock, so it ends on a quiet stream too.

**Cost.** A webhook that loses just the requests after two growths in a row gets short ones for up to four minutes.

**Test.** `TestAWebhookThatIsSlowToFailLongRequestsIsKeptAtWork`.
