# BR7. `recover` took a log that was cut short or gone for a whole one

- **Found by** a model acting as tester, with real processes.
- **How it showed.** From a copy of a survivor's folder that had broken off, it founded a cluster on an old or empty map, and warned of nothing.
- **Cause.** It read neither the seal, which says where the log ended, nor the marks in the identity file. No log at all counted as an empty one.
- **Fix.** A log must reach its seal's mark, and a snapshot implies a log. A replica that starts makes the same check, and counts as damaged. `recover` refuses any folder that `identity.flaw` does, unless it is given `--incomplete`.
- **Cost.** The seal and the identity file each gain a field, which earlier releases ignore. After a crash there is no seal, and a log that has lost only its end is the same as one whose replica crashed sooner.
- **Test.** `TestRecoverRefusesALogThatIsCutShortOrGone`.

## After a crash

There is then no seal, but the log can show its own end.

- A segment's file is lengthened, and synced, before a write needs the room, and only to 3 bytes short of a multiple of 64 KiB. A crash leaves such a length. A copy that stops between blocks never does.
- Once a segment's successor is on the disk, a last record says so. That shows a missing last file.

Earlier releases skip both new kinds of record, so an upgrade can still be undone. A lone voter on such a copy now waits for `quarry recover --incomplete`.
It costs one more sync on the commit's path for each 16 MiB of log, and one each time that a file grows.
My first version rounded lengths to 4 KiB, and broke the simulation's bounds on disks, whose segments are 2 KiB. It also made `--incomplete` refuse such a log.

**Tests.** `TestACopyOfACrashedLogThatBrokeOffIsDamaged`, `TestACopyOfACrashedLogThatLacksItsLastFilesIsDamaged`.

## What no rule can tell apart

In one history, the replica crashes after entry 5. In the other, it crashes after entry 9, and a tool that sets the file's length first breaks off after entry 5. Both files have five entries and then zeros. A copy of a running replica is the same.
A segment that an earlier release wrote has neither mark, and a cut at just one of those lengths passes too. `go run ./test/known BR7` shows the first.

**A copy that lacked an earlier file** was refused as damaged even with `--incomplete`, as a model acting as tester noticed. It now counts as incomplete, and with the flag the log ends before the gap. `TestWhatIsLeftOfALogEndsBeforeAMissingFile` shows it.

## Since v0.8.0

The member file records the commit index each second. If it survives, `recover` refuses a log that lacks more than that last second. `TestRecoverRefusesACopyThatIsOlderThanTheMemberFileAfterACrash` shows it.

## After v0.8.0

`recover` no longer calls a crashed folder [the newest](../consensus/recovering-a-folder.md), so a log whose end is zeros needs `--may-be-behind`. The case now shows what is left: an old folder beside a member file that is as old.
