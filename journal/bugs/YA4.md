# YA4. `recover` took old copies that the member file exposed

- **Found by** a model acting as tester, with real processes.
- **How it showed.** The file was where `--member-file` said, or was of a later cluster. Another tester listed the first as YC5.
- **Cause.** It looked only beside the folder, and made only one of the two checks of a start.
- **Fix.** A folder records its file's path, and one function judges for both.
- **Cost.** A field in the identity file. A second `recover` from a folder whose machine has since served the new cluster needs `--incomplete`.
- **Test.** `TestSalvageFindsAMemberFileThatIsKeptElsewhere`, `TestSalvageRefusesAFolderOfTheMachinesEarlierCluster`.
