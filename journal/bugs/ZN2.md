# ZN2: a deposed store gave a key's changes out of order

**Found by** a starved run of `zone`, while looking for [ZN1](ZN1.md): 15 changes came out of order, and none was lost. It is as old as v0.7.0's stores.

**Cause.** A scan leaves out the change of a write that is open, and gave those that followed it, as ones that had overtaken it. But a deposed store may share its storage with the heir, which commits that write and later ones.
Until the heir's report came, a feed server that started on those keys took the deposed store's answer, and so gave the later changes first. It takes a write open at the freeze, a second one to that key, a late report and a new capture.

**Fix.** A key with any change after one that is left out waits until the open write has ended, as a key in doubt does. The store cannot tell the heir's change from one that overtook an open write of its own.

**Cost.** A server that attaches such a key gets its later changes only once the open write has ended. Its resolved timestamp waited for that before too.

**Limit.** The fix is in `storefeed`, so a store kept the bug until it was built with v0.8.0's. Feed servers now take no answer from one of v0.7.0, and log the step: `TestNoAnswerIsTakenFromAStoreThatCanDisorderChanges`.
They know it by its flags, which offer proofs and no sums, so a store in another language must offer both or no proofs. They cannot mend its answers instead: a write that began after the deposed store's last tick is in no hold, so nothing shows that a change was left out.

**Wrong guesses.** Reading ahead of a held range, shared taps, and a log whose keys were stopped and started. A check of each key's order where capture appends to the log settled it.
With nine tenths of reports 7 s late and writes held for 60 ms, that check failed in the first run of 3,000 regions.

**Test.** `TestAScanGivesNoChangeAfterOneThatItLeavesOut`. Three cases of `TestAScanHasNothingOfAnOpenWrite` expected the later change at once, and now expect it after the abort.
