# ZP3: `certs` dropped hosts without `--overwrite`

**Found by** a model acting as a tester, as a lead that the test below confirmed.

**How it showed.** A renewal with other `--hosts` replaced the old ones, so the holder could no longer be reached by those names.

**Cause.** Only a renewal with no hosts at all was refused.

**Fix.** Each host of the old certificate must be given again, in any case or spelling of its address. The refusal names those left out.

**Cost.** Taking a host away needs `--overwrite`.

**Test.** `TestARenewalLosesNoHostUnasked`. `TestARenewalCannotLeaveOutTheHosts` replaced a host on the way to its check, and now adds one instead. The two tests of a move to another authority lost `localhost` in their renewals, and now give it.
