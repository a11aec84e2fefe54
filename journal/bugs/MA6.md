# MA6: a late heartbeat was told that the whole map is one gap

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A late short heartbeat, followed in its message by the merge that took its region, was outdated by `gap ["", "")`.

**Cause.** Verdicts are explained after a run of reports is applied. For an ID that had left, the gap was made from the report's range, which a short report lacks.

**Fix.** Such a report is answered with *send in full*.

**Test.** `TestALateShortReportIsToldOfNoGapWhenAMergeFollowsIt`.
