# JL5: a large takeover took a feed server past `--memory`

**Found by** a model acting as a tester, with real servers.

**How it showed.** A third of 5.7 million regions were taken over in 2 s, and a server with 1,536 MiB took 1,680 to 1,830.

**Cause.** Each store had 16 MiB for its claims and wanted ranges, and nothing bounded their sum. The map's claims had no bound at all. A region that waited took about 600 bytes.

**Fix.** All stores share one room, which grows with `--memory`. The fuller it is, the less is kept of each region: see `internal/feed/frontier/backlog.go`.
Offers that are alike share one claim, so a region that waits takes about 100 bytes at least. A report with no room sets one bit on its piece, which stops the keys and leaves them to the map.

| Option | Verdict |
|---|---|
| Only shrink each store's room, so that claims become vague | By count, a billion steps for 200 heirs: each walks all pieces to take its marks off. It is now the last resort |
| Stop reading the watch or the streams | Bystanders would wait, and for good if an heir cannot be reached |
| Take the room from subscribers | They would reconnect in the worst moment |

**Result.** A peak of 1,362 MiB in three runs on four shared cores, which is the collector's limit. About 840 were live. The feed resumed after 20 s, where the tester had 16 to 17 on eight cores.
Once listed keys that are attached were no longer offered again, one more run had 1,343 MiB and 12.7 s, with the limit enforced by `prlimit --data`.

**Tests.** `TestATakeoverThatOutrunsTheServerStaysWithinItsRoom` and `TestManyStoresThatOfferLongKeysShareOneRoom`, in `internal/feed/frontier`. `TestWithNoRoomForReports`, in `internal/feed/feedsim`.
The random histories did not notice a report that overtakes an answer, so that has a case of its own.

**Cost.** With the default memory, heirs list what they own once about 700,000 ranges wait. Past about 450,000, keys that move need their report, whatever their proof.
