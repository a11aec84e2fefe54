# ZC3. `recover` took an old copy from before the upgrade

- **Found by** a model acting as tester, with real processes.
- **How it showed.** The member file that exposed it was where the settings said.
- **Cause.** Such a folder does not record [that path](YA4.md).
- **Fix.** `recover` takes `--member-file` too, and so the setting.
- **Cost.** None.
- **Test.** `TestRecoverHeedsAMemberFileThatOnlyTheSettingsName`.
