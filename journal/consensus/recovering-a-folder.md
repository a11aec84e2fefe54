# When `recover` may call a folder the newest

## The problem

`quarry recover` accepted any folder that nothing contradicted. So following the manual from three voters to one lost writes ([JO1](../bugs/JO1.md)), and a member file that could not be used passed for one that agreed ([JO2](../bugs/JO2.md)).

## The rule

It accepts a folder only if it can show that it holds every acknowledged write, or is told that it may not. It can show that if:

1. **No majority was possible without its replica.** The log holds the last change of members that it knows to be committed, and that membership and every later one in the log has it as one of at most two voters. Any commit since, a further change included, needed its acknowledgement.
2. **The replica stopped cleanly on this log.** After a crash, nothing shows where the log ended: a copy from the last second, or one whose end is zeros, looks the same.
3. **Its own member file is there, and agrees.** A later start would have raised the term in it.

Otherwise it needs `--may-be-behind`, and the refusal says where the log ends, so that survivors can be compared. `APPLIED` was a poor guide: a survivor without a majority shows its saved commit there.
A folder that is *known* to lack something, or whose checks cannot be made as asked, still needs `--incomplete`.

What is left is a folder and a member file that are both from an earlier clean stop, as on a machine that the replica has moved from.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| The manual says to take the replica that stopped last | Nothing checks it, and the last to stop may have been cut off |
| A stopping replica asks whether a majority stays, and its mark says so | The others can start again afterwards, and commit without it |
| `recover` reads the folders of half of the voters | Sound, but they must be brought to one machine, and a pair does the same with a command that exists |
| One flag for both doubts | Every recovery after a disaster would then skip the checks for damage and old copies |
| Shrink to two voters first | Chosen |

## Other errors that were dropped

Every discarded error under `internal/consensus` was read.

| Where | Now |
|---|---|
| `recover`: an identity file that is missing, damaged or of a history that was given up | Needs `--incomplete`. Any other failure to read it is an error |
| A mark of a clean stop that cannot be read | A damaged one counts against the folder, at a start and in `recover`. Any other failure is an error |
| At a start, the write that must record that a lone voter has been joined | Its failure stops the replica, as it did at any later time |
| A memo that cannot be taken, or has a wrong checksum | Left: a memo only counts against a disk, and is absent after any reboot. The log says so |
| A probe of a member's old address that fails in `member move` | Left: a stopped process gives the same. The command says that it must be stopped for good |

## The cost

A recovery after a disaster takes one more flag. Shrinking to one voter takes `member remove` first. A lone voter that crashed must be started and stopped, or be given the flag. A damaged mark of a stop makes a folder count as damaged until it has caught up.
