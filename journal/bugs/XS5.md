# XS5: restore went on below a floor in the environment

**Found by** a model acting as a tester, on the programs of 0f354bad.

**How it showed.** With `QUARRY_TIME_FLOOR` set it warned and succeeded, though the changelog says that it refuses.

**Cause.** A flag that must be typed was refused in a file, but only ignored in the environment.

**Fix.** `restore`, `recover` and `raise-floors` refuse a floor's variable unless that flag is typed too.

**Cost.** None.

**Test.** `TestAFloorInTheEnvironmentIsRefused`.
