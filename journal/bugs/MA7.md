# MA7: a store within its allowance exhausted a replica's memory

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A store split a region until its account held 256 MiB, merged it back, and did so again with keys of another length. With one region in the map, the replica passed 2 GiB in the third round.

**Cause.** A merge took the bytes off the account, but a released block served only its own size class. A key was also charged once and kept twice.

**Fix.** Once a quarter of an arena is free, a longer free block is cut up, and free neighbours are joined, before a page is added. A block of over 64 KiB has a mapping of its own, which goes back to the system. From `Rules5` on, a key's bytes past the first 64 count twice.

**Cost.** Two counters in each allocation and release. Joining sorts the free blocks, under the tree's lock, after a sixteenth of the arena has been released. Leaves of over 64 KiB, which take keys of about 16 KiB, cost system calls. A store with long keys reaches its allowance up to twice as soon.

**Test.** `TestReleasedMemoryServesBlocksOfOtherLengths`, `TestALongKeyIsChargedForBothItsCopiesAndRefundedInFull`, `TestADiscardedLeafMayStillBeWarmed`.

**Left.** Blocks never move, and free shared pages do not serve blocks of over 64 KiB. So the map can take a small multiple of its largest size.

**Measured later,** after [AN1](AN1.md). One store added 490 MiB of keys, nearly its whole allowance, and merged them away, ten times, with keys of 2,000 to 16,000 bytes. The map rose from 670 MiB to 916, and stayed there
for the last four rounds. The replica had between 864 and 1,886 MiB resident after a round. Two small tries at pinning pages with keys that stay made the map 1.2 and 1.35 times as large. So no case is known in which it passes 1 GiB, and nothing proves that there is none.

**Measured again,** with ten such rounds, in one run each. With keys that halved from 16,000 bytes to 2,000 and began again, the map stayed at 698 MiB and the replica's peak was 992.
With short and long keys in turn, the map stayed at 940 and the peak was 1,376, from the fourth round on. That fits long leaves being mapped beside shared pages that lie free.
Giving those pages back was not built: they are parts of huge pages, which the kernel would join again.

**A second attempt,** by a model, with the tree and its index alone and a store at its quota of version 9. It filled the map and merged it away seven times, with 16 peers and keys of 3, 16,384, 3, 2,000, 16,384, 8,000 and 16,384 bytes.

| | The map's peak |
|---|---|
| Pages of 64 KiB | 2,135 MiB |
| Pages of 256 KiB | 1,565 MiB |

A leaf of just over 32 KiB had a page to itself, so long keys took up to 1.8 times their length, and leaves of over 64 KiB were mapped beside those pages. Pages of 256 KiB hold any of them, and are shared.
Merging 6 million regions also left 640 MB of tombstones, most of it in a Go map, which never shrinks. That is now in 256 parts, each copied when it is down to a quarter, so it goes back as they are compacted.
The tests are `TestLongBlocksFillTheSamePagesWhateverTheirLength` and `TestAQueueOfTombstonesGivesItsMemoryBack`.

**Still open.** What held the records of 6 million regions cannot hold keys, so a store that fills its quota both ways in turn takes 1.5 GiB, and for some minutes up to 0.8 more in tombstones. `TestMA7_FreedMemoryServesLongKeys` now shows that.
Records never move, since readers take no lock. Charging a store for its past peak would refuse it the regions that its claim lets it regain after a wrong merge.

**A third look, with nothing built.** A record could move after all, as an ordinary edit of its leaf and its ID's cell, and the emptied chunks could become pages for keys. But the table could shrink only once every reader, the index
and any snapshot had passed the move. And the ID table, the index and the lists would keep 0.4 GiB, so with the keys and the tombstones a store would still pass the limit.
