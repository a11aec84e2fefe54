# KF13: many open writes stopped a feed

Both were listed as limits. A model acting as a tester showed them with processes.

| How it showed | Cause | Fix |
|---|---|---|
| A transaction of 4,200 keys stayed open through a feed server's outage. A later change to another key did not come | After 4,096 stuck ranges, a reader left out all the rest of its range | It joins the stuck ranges that are nearest each other. A store answers for many held keys in one scan |
| 500 writes were queued at a key of 16 KiB, and its region moved. None of its commits came | An answer needed all of a key's holds, and had room for 7 MiB | Past 16 it has only the earliest. The stream then names the next before it lets go of any |

**Cost.** Past 4,096 stuck ranges, the keys between two that are joined wait too. A key with such a queue sends one more event for each write.

**Tests.** `TestALargeOpenTransactionWithholdsNoLaterKey` and `TestAKeyWithAQueueOfWritesIsHeldByExactlyTheEarliest`.
