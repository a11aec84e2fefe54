# Reads of long values took a feed server past its memory, and held up short reads

## Who found it

Models acting as testers, of capture (CA5), of subscribers (SU2) and of an earlier fix (TJ3).

## How it showed

256 subscribers to the contents of 8 MiB each took a server of 1.5 GiB to 2.5. One subscriber to such values on 96 stores took a server of 512 MiB
to 1.2 GiB, and hardly got on. Beside 80 such readers, 8 bytes of contents took seconds.

## Cause

A store gives one change however little it is asked for, and an answer was charged only after it had come. Those that did not fit waited in one queue, each with its
answer and one of its store's 32 slots, or were thrown away with all that had been read ahead. The queue moved as slowly as the pages, which slow links kept for a second each.

## The fix, and its cost

- A scan has a `storewire.Room`, which is asked when the answer's header has come. A relay is told how much there is, and gives only the length of a longer answer.
- Answers of over 1 MiB that were not asked for have 32 MiB of their own, in turn. Two of a store's wait on their connections. The others hang up and ask again, so they keep no slot.
- Only a fetch's next keys get such an answer. A store whose last answer was too long to read ahead is not asked ahead.
- Values that were dropped half sent are read again at a bounded rate, and a slow link keeps a page for 150 ms ([SU1](SU1-CA9-SU6.md)).

One case still failed then, before its first reader came: **live capture had the same fault.** Each store's stream kept three copies of a long batch, its mailbox up to 16 more,
and each scan to attach keys one change of any length. Batches of over 128 KiB and such answers now wait their turn for a `storewire.Pool`, of which a store or a peer that is catching up
has one change's worth. A long batch is not posted. With 64 stores that each commit 32 MiB at once, a server of 512 MiB peaks at 497.
Slow stores at first kept these pools from the others ([TN1](TN1-TN2-TN3-TN4.md)).

The testers' peaks are now 613 and 155 MiB, and the short read takes 0.15 s. Long values on many stores are read one after another, and a store may read one twice.
A first read of a value of over 1 MiB still waits behind other first reads of such values, for 150 ms each time that they fill the pages.

## Tests

`TestLongChangesWaitUnreceivedAndHoldUpNoShortOne`, `TestLongChangesOnManyStoresAreReceivedOnce`, `TestLongChangesOfKeysThatAreAttachedWaitUnreceived`,
`TestLongLiveBatchesWaitUnreceived`, `TestValuesAreReadAgainInTurnButFirstReadersDoNotWait` and `TestARelayedAnswerIsReceivedOnlyOnceThereIsRoomForIt`.

## What failed

Two ways were dropped on paper. Setting 8 MiB aside before a store is asked lets stores that hang keep it all. Having a scan put its change down until there is a page for it
never ends, if the store is slower than the page's room is kept.

An answer's `Next` key pointed into its frame, so whoever kept the key for the following scan kept 8 MiB that nothing charged. Only a heap profile showed it.
