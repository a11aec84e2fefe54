# KC5-KC6. A false vouch, or a majority of old disks, went undetected

- **Found by** a model acting as tester, with real processes.
- **How it showed.** A replica was put back to a copy and vouched for, or most replicas were put back. Lookups then gave old epochs. Both were known, and had been shown by the simulation and the outside checker.
- **Cause.** A copy is byte for byte a folder that crashed when it was taken. Only connected clients could contradict it.
- **Fix.** The [member file](../member-file.md) shows a copy from before the last recovery, change of members or clean stop. Such a folder counts as damaged. That is all the evidence that survives: take the same history, but let the power fail at the moment of the copy. Every file and message is the same, the statement is true, and the cluster must go on.
- **Cost.** A deliberate return to copies now takes `quarry recover`. Both bugs remain for a later copy, or without the file.
- **Test.** `TestACopyFromBeforeTheLastStartCannotBeVouchedFor`, `TestAMajorityOfCopiesFromBeforeTheLastStopIsRefused`.
