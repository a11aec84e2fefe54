# KN4: copies of one folder each got markers for what the other had

**Found by** a model that read the guarantees' exceptions.

**How it showed.** Two sinks on copies of one folder, or one whose folder was put back, marked past changes that it lacked.

**Cause.** A copy has the same ID, and a marker could trail the checkpoint after any crash, so a folder that was behind looked normal.

**Fix.** A folder notes a timestamp durably before the checkpoint is saved with it, so one that is behind has lost something. A run works in a directory that it renames after each file, so it can add nothing to an earlier state. The exception has left the guarantees. See [the decision](../subscriptions/sinks-prove-continuity.md).

**Cost.** One more sync of a directory for each marker.

**Test.** `TestACopyOfAFolderThatIsBehindTakesNothingOver`, and the put back cells of `TestThirdPartyAFolderThroughEveryEvent`.

**What failed.** Two sinks of a group that begin together on exact copies are refused only when a part moves. Until then each copy has markers only for the parts that it really has.
