# NF3: a webhook that is silent on long requests gets few changes

**Found by** a model acting as a tester, on the programs of 61b0db39. It is older than the fix of [VF1](VF1.md).

**How it showed.** 71 of 1,600 changes arrived in 150 s.

**Cause.** Each try at a longer request costs 30 s of silence, and the sink makes one after 1, 3, 7 and at last 64 quick successes.

**Not tried.** The tries could be spaced by what the last one cost. A rule of that kind caused [ZF3](ZF3.md), [ZF11](ZF11.md) and VF1, so it needs a tester's time. Meanwhile `--max-bytes` sets a length that passes.

**Test.** `go run ./test/known NF3`, on a simulated clock.
