# PN5: a rule was checked without what it inherits

**Found by** a model acting as a tester.

**How it showed.** `--require disk=ssd` was saved inside a rule of three peers, with one such store.

**Cause.** Only the rule itself was held against the stores.

**Fix.** The leader also checks each stretch of keys that the rule covers, or covered, with all the rules that hold there. That includes raising the peers of a wider rule. What was unmet in the same way before does not count.

**Cost.** Saving a rule takes a second entry in the log. The check is made outside the log, since with thousands of rules and stores it would hold up heartbeats.

**Tests.** `TestARuleIsCheckedWithWhatItInheritsAndPassesOn`.
