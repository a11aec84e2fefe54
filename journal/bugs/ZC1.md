# ZC1. A late wrong report evicted the owners between two gaps

- **Found by** a model acting as tester, with real processes.
- **How it showed.** After a reset, its copy got in though they had reported three times.
- **Cause.** The reset's mark was read only at the report's two ends.
- **Fix.** A revoked report needs the mark on every region in its range. Other wrong reports are [XR5](XR5.md)'s.
- **Cost.** Such a report visits up to 1,024 spans, and is refused if it covers more.
- **Test.** `TestALateCopyEvictsNoOwnerBetweenItsEnds`.
