# FR1: an aborted write was delivered, if its region was adopted while it was open

**Found by** a model acting as a tester, with a replica and a feed server as processes.

**How it showed.** A write was stamped, and `Storage` showed it. Its region was released and adopted, by another store or the same one. The write was then rolled back, but the subscriber had been given it.

**Cause.** A scan left out only the changes of writes that were stamped on its own store. `Adopt` causes a scan, and that came before the write was stamped again. Writes listed after a restart or takeover were no different.

**Fix.** An adopted write is in doubt until it is stamped again or finished. If `Storage` shows a change to its key that is later than the write's `After`, the scan answers that one key as unresolved, and the feed server asks again after the next tick. Feed servers of v0.6.0 already do.

Leaving out the change at `After`+1 would have been simpler, and loses data. A write with no stamp yet has the `After` of the last one stamped, whose change may be committed. And after a restart `After` may be 0.
A new field in `OpenWrite` would be dropped by nodes that encode a handover themselves.

Two more mistakes of the kind were found by reading:

- A write that was stamped again, or committed, at a later timestamp during a scan could be given at its first one too.
- All later changes to the key of an open write were left out, as bound to come in the stream. One that committed before the scan, ahead of a write that was yet to be aborted, never came. They are now left out only once that write has committed. Three rows of `TestAScanHasNothingOfAnOpenWrite` had expected the loss.

The fix at first made an answer malformed, so that it was asked for again, if the keys after one in doubt were slow. A starved run of `TestGatewayFeeds` logged that. `TestASlowPartBeginsAfterTheKeysInDoubtThatWereAnswered` shows it.

**Cost.** Such a key's committed changes wait until its adopted write is stamped or finished. Its resolved timestamp already did. Meanwhile `quarry lag` shows the key as in transit, and not its transaction. An adopted write takes a second tree node.

**Tests.** `TestAScanHasNothingOfAWriteThatWasAdoptedOpen`, `TestAScanHasNothingOfAnEarlierStamp`, `TestACommittedChangeIsNotTakenForThatOfAnAdoptedWrite` and `TestManyWritesInDoubtHoldUpOnlyTheirOwnKeys`, in `sdk/storefeed`.
