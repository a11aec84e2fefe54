# VR7. `reset-range` dropped a setting without a word

- **Found by** a model acting as tester, with real processes.
- **How it showed.** With `from = "d"` in its file, `reset-range --to e --yes` reset from the first key. `rule set` dropped `peers`, `spread` and `for` as silently.
- **Cause.** A setting for a flag that must be typed was skipped, and was refused or mentioned only if no other command took it.
- **Fix.** Such a setting takes the same path as any other. If the flag limits the command's harm, as a range or a floor does, the command refuses. Otherwise it says that it ignores the setting. The floors' own check is gone.
- **Cost.** Beside a file that has `from`, a reset up to some key needs `--from` typed too.
- **Test.** `TestASettingForAFlagThatMustBeTypedIsNeverDroppedSilently`.
