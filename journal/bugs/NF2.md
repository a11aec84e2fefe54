# NF2: a sink did not catch up under a small limit on bytes

**Found by** a model acting as a tester, on the programs of 61b0db39. It is what [VF10](VF10.md)'s fix left.

**How it showed.** Under 50 KB a second, with 10 KB a second written, it lost ground for 150 s.

**Cause.** Each search for a length began at half of the longest, and so took ten refusals with their pauses.

**Fix.** It begins at twice the length that last passed.

**Cost.** None.

**Test.** `TestAThrottledSinkSearchesFromTheLengthThatLastPassed`.
