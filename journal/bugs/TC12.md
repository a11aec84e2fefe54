# TC12: a typed flag lost to a variable that could not be read

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** `QUARRY_LIMIT=0`, which suits `scan`, made `largest --limit 5` fail. So did an empty variable.

**Cause.** The parser decodes every variable before the flags.

**Fix.** A variable is read only if it is not empty and its flag was not typed.

**Test.** `TestATypedFlagBeatsAVariableThatCannotBeRead`.
