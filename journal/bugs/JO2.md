# JO2. `recover` ignored a member file that it could not use

- **Found by** a model reading the code, as KN1, and shown with real processes by one acting as tester.
- **How it showed.** `--member-file` was misspelt, cut short or another replica's, or the folder lacked `identity`. An outdated copy was accepted with no word, in 5 runs of 5 each.
- **Cause.** Errors in reading those files were dropped, as showing nothing, and a record of another replica contradicted nothing.
- **Fix.** Each is now a refusal that names the file. A member file that is nowhere to be found needs `--may-be-behind`. [The rule](../consensus/recovering-a-folder.md) lists the other dropped errors.
- **Cost.** A folder without `identity` needs `--incomplete`.
- **Test.** `TestRecoverPassesOverNoFileThatItCannotUse`, `TestRecoverDoubtsALoneVoterThatCrashedOrLacksItsMemberFile`, `TestADamagedStopMarkCountsAgainstItsFolder`.
