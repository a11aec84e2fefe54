# UD3: two boots with an unset clock take timestamps back (open)

**Found by** a model acting as a tester of the fixes.

**How it showed.** The leader was 10 minutes fast. The survivor booted in 1970, heard it, was off for 115 s while the others were lost, and booted in 1970 again. Its clock was set. After `force-recover`, timestamps went back by 42 s.

**Cause.** The saved lead was measured against the first boot's clock. The second boot's step is longer by the time between the two, and all of it comes off the lead.

**Not fixed.** No fix was built. Saving no lead while the clock is unset would lose it when only the process restarts, and would not cover a machine that boots at its image's date.
The survivor never learns the true lead in this case, so at best it could keep an older one.

**Test.** `go run ./test/known UD3`.
