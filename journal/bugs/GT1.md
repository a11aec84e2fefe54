# GT1: the upgrade's rule for Debezium's values misread the last release's

**Found by** a model acting as a tester, on the fixes of this release.

**How it showed.** A reader that decoded only what `source.hex` named, as the upgrade said, stored the hex that v0.8.0 had written.

**Cause.** The rule left out events without that field, which stay in a topic or folder for good.

**Fix.** New events always have the field, so the manual gives both rules. Going back to the old form would bring [JX13](JX4-JX13.md) back.

**Cost.** A reader needs both.

**Test.** Only the manual changed. `TestDebeziumsEventsAddUpAndKeepText` has the new rule.
