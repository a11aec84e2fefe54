# XC5. `recover` still accepted folders that were known to lack something

- **Found by** a model acting as tester, with real processes.
- **How it showed.** One that v0.6.0 had sealed, less its last log file; and an old copy beside the [member file](../consensus/member-file.md) that exposed it.
- **Cause.** Such a seal does not number its segment, and `recover` did not read the file.
- **Fix.** The seal's segment is found by its salt, and `recover` reads the file beside the folder.
- **Cost.** None. It does not find a file that `--member-file` has put elsewhere.
- **Test.** `TestSalvageRefusesAShortLogByAnEarlierReleasesSeal`, `TestSalvageRefusesACopyThatItsMemberFileExposes`.
