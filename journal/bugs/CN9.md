# CN9: a typed flag was refused for its alternative in a file

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** With `parts = 1` in the file, `subscription create --split-at m` failed.

**Cause.** Only ranges chose between alternatives by source.

**Fix.** One rule for all: a setting is left out if an alternative comes from a higher source.

**Cost.** None.

**Test.** `TestATypedFlagBeatsItsAlternativeInAFile`.
