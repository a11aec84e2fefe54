# TI5: a lost process could outrank one that registered after the forced recovery

**Found by** a model acting as a tester of the fixes.

**How it showed.** If the lost part had moved timestamps over 70 s ahead, the lost process or subscriber fenced the later one for good.

**Cause.** A rank was the newest timestamp plus the log position, and timestamps can be moved far ahead.

**Fix.** A rank is the position, counted from the clock at the lineage's opening.

**Test.** `TestALostRegistrationDoesNotOutrankALaterOneWhateverItsTimestamps`.

**What failed, and wrong guesses.** Letting any rank above the opening win would not do: a resumed rank could be above it too.
