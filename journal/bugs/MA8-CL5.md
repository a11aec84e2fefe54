# MA8, CL5: past 1 MiB, answers gave regions that hold every key

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** In a long answer, outdated reports were given the right ID and epoch with the zero range.

**Cause.** The range was blanked to bound the answer, in two places, and a blank range means every key.

**Fix.** `Exception.Abridge` does it once, with a range of no keys as its mark. gRPC then leaves `held` out, and the Go client gives nil. An older Go client sees a region of no keys.

**Test.** `TestALongAnswerGivesNoRegionOtherKeys`.
