# UH1 to UH4: a saved lead was lost before a forced recovery

The saved leads have since been replaced by [a majority's time](../consensus/quorum-time.md).

**Found by** a model acting as a tester of the fixes.

## UH2

**How it showed.** Member 1 was 10 minutes fast, and led while the survivor was down. It and member 2 were lost. It was rebuilt at its address, empty and with a right clock. After `force-recover`, timestamps went back by almost 9 minutes.

**Cause.** The replacement's pings overwrote the lost member's lead.

**Fix.** A ping raises a lead at once. It lowers one only after a read barrier, since the state then shows every timestamp that the earlier clock gave. That covers an old disk and a clock that was put right too.

**Cost.** While there is no leader, no ping lowers a lead. So a forced recovery also allows for a clock that was fast only during the outage, which widens [CK1](CK1.md).

**Rejected by argument.** Ignoring a member that is empty, while no leader is known. A survivor that was frozen still knows one for a moment.

**Test.** `TestAReplicaThatCannotCatchUpLowersNoLead`. `TestAMembersLeadOutlastsARestartUntilItsClockIsSeenToBeRight` shows that a lead still falls.

## UH1 (partly fixed)

**How it showed.** The survivor had saved that a member was 40 days fast. It booted in 1970, and its clock was set. Timestamps went back by 40 days.

**Cause.** Any step of over 30 days came off any lead of over 30 days. Undoing the rule behind [UD1](UD1-UD2-UD4.md) had brought that back.

**Fix.** A saved lead of under half the step was not measured against the unset clock, and stays.

**What is left.** A lead of over 30 days, and a boot that is behind by between 30 days and twice that lead. It reads as a lead that was saved during an earlier such boot. `go run ./test/known UH1` shows it.

**Rejected by argument.** Keeping every lead that is 30 days short of the step. A survivor that had saved 57 years, and was off for a month, would start timestamps 57 years ahead.

**Test.** `TestALeadOfDaysOutlastsAStartWithAnUnsetClock`.

## UH3

UH1's fix at first kept a lead that this run had heard, too. With two flat batteries, 700 and 400 days behind, timestamps then started 300 days ahead. The same tester found that, and proposed to keep only saved leads.

**Test.** `TestALeadThatWasHeardWhileTheOwnClockWasUnsetEndsWhenItIsSet`.

## UH4 is open

A survivor ran 700 days behind, and saved that the others were so far ahead. They were lost, and its clock was set while it was stopped. Timestamps then started 700 days ahead. A step between two runs cannot be seen,
so that is what [TK1](TK1.md) left. UH2's fix widens it: pings from rebuilt members used to lower the leads. It stays, since this errs on the safe side and UH2 did not. `go run ./test/known UH4` shows it.
