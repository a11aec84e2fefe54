# Five leads on the way from stores to subscribers

**Found by** a model acting as a tester, from the code. Each was then shown by the test named here, which fails without its fix. The first four use real
`storefeed` stores and the real protocol, within the test's process. None was shown on separate processes. None lost a change.

## A held subscriber waited for keys that were free again

A subscriber that is held before the log begins gets the other keys' changes, and the held keys are withheld. It started again only when the log had a change to
one of those. So after an abort, a commit stamped before the cutoff, or a store's return, the key's history waited for the last hold in the range.

**Fix.** Every 2 s it reads an empty window over the withheld keys, and starts again if that leaves out fewer. **Cost:** that read, which visits every region between
the first and the last withheld key. The pause between starts still doubles. **Test:** `TestAHeldSubscriberGetsKeysThatAreFreeAgain`.

Dropped on paper: always starting again after the doubling pause. A key that is freed after an hour could then wait for another.

## Many open writes to one key failed a whole answer

An answer is never cut within a key's holds, and each hold repeats the key. So 1,100 on a key of 16 KiB passed the frame's limit, and no key in that scan was attached.

**Fix.** A key whose holds take over 7 MiB fails as a part by itself, and the scan goes on. An answer also begins no further part once it has 2,048 holds.
**Cost:** that key waits until fewer writes are open. With little history beside them, up to 16 MiB used to fit. **Test:** `TestManyOpenWritesToOneKeyHoldUpNoOther`.

Dropped on paper: sending only the oldest holds, since the key could be resolved past the others once those end. Sending the rest in the stream would overrun it.
Leaving out the repeated key changes the protocol, and only moves the limit.

## Stalled scans kept the large budget

Eight stalled scans left every other store 32 KiB a round trip. It takes a store whose last answer was full, since others get only four.

**Fix.** An overdue scan gives its share back, unless its answer has begun to come, and so does one whose answer comes slowly. That answer then waits its turn for the memory for long answers, so the bound on
memory stands. **Cost:** a feed server must learn an answer's length before it knows which memory that takes. Where it can scan a store only through a relay, an answer
of over 64 KiB is therefore read at least twice. **Test:** `TestStalledScansLeaveLargeAnswersToOthers`.

## Abandoned calls used up a store's turns

Nothing can end a stalled `History` call. Each reconnect abandoned some and made new ones, until one sick range had all 32 turns. Readers' turns went the same way.

**Fix.** An abandoned call that covers the keys of an earlier one gives its turn back. Once 32 are abandoned within some keys, the next call for them waits until one
returns, or the trouble has lasted twice as long. So their number grows only with the logarithm of the time. Neither fault of the [two earlier cures](CA1-CA3.md) arises: no read
is failed, and keys are tried again though the old calls hang for good. **Cost:** `Storage` can have more than 32 calls of a kind under way, if the others are stalled.
Stalled calls for 32 different ranges still take every turn. **Test:** `TestAbandonedCallsForOneRangeLeaveTurnsForOthers`.

## Changes that collided in the filter of repeats passed once for each import

With one place for each hash, 50 imports of a burst of 8,000 changes appended 6.6 times the burst to the log.

**Fix.** Sets of eight places, in the same memory. Imports that are tens of thousands of changes apart still repeat each other, which is allowed.
**Cost:** up to eight comparisons and a copy of 168 bytes for each imported change; not measured. **Test:** `TestManyImportsOfABurstAppendItOnce`.

## The test of last-resort imports

`TestKeysThatAreChangingHandsAreGivenAsALastResort` ([CA7](CA7-RE3.md)) failed with the old behaviour planted. But it passed when the import shared its span with the
server's own subscribers, and when `last_resort` never reached the span. It now subscribes as a peer does, and fails on both.
