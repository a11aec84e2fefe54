# The independent check

The product's own checkers were written beside the code, and could share its misreadings.
[`test/independent`](../test/independent) was written afterwards, against the documents and the public
API, but with the tree's `judge.go` and the journal in view. So its model is separate but not blind.

## Design

- **Lanes.** No region crosses one of twelve lanes, so Porcupine checks each lane alone: verdicts,
  lookups and sizes against one model. A size across lanes is checked at the position it names.
- **Unanswered reports** would stay open for ever and make the search explode. Each report is retried
  until it is answered, after which an earlier try can change nothing, so all its tries end there.
- **Each replica has readers of its own**, with short timeouts, so that a frozen one has fresh
  questions waiting when it thaws.
- **Feeds** are held against the acknowledged writes, and against all that any other subscriber got.

## Runs

Seeds were chosen before each batch. The machine was busy with other work, so times mean little and
are left out. Each map run is one cluster of three replicas and one of five, added together. Reports
are the lanes'; each map run also had 2.7 to 4.6 million checked heartbeats as ballast.

| Commit | Seed | Map: faults | Reports | Feeds: faults | Writes | Deliveries | Result |
|---|---|---|---|---|---|---|---|
| 2fa785c | 201 | 68 | 55,726 | 30 | 11,457 | 138,755 | passed |
| 2fa785c | 202 | 68 | 59,699 | 30 | 14,212 | 160,629 | passed |
| 2fa785c | 203 | 68 | 61,819 | 30 | 13,141 | 161,473 | passed |
| With file damage and learners | 102, one round | | | | | | **finding 1** |
| ae8c077 | 102 | 80 | 85,979 | | | | passed |
| ae8c077 | 301 | 80 | 80,650 | 60 | 26,119 | 342,708 | passed |
| ae8c077 | 302 | 80 | 78,272 | | | | map passed; feeds: **finding 3** |
| ae8c077 | 303 | 80 | 83,232 | 60 | 26,338 | 456,422 | passed |
| 343d248 | 302 | | | 60 | 29,583 | 579,239 | passed |
| 343d248 | 401 | 80 | 87,778 | 30 | 15,132 | 239,425 | passed |
| b2574e9 | 402 | 80 | 99,856 | 30 | 12,495 | 192,724 | passed |
| 079fdaf | 7001 | | | | | | passed; run by one of the authors |
| 0aaaa18 | 8001 | 80 | 84,810 | 30 | 13,449 | 218,081 | passed; run once, by someone who wrote none of the service |

The first two commits are the product's; the check was not yet committed in that form. A one-round
trial of the map, seed 101, passed before these. No run showed a wrong answer or a lost write.

## Findings

1. **The manual said that a replica can be started on any damaged disk.** With a damaged `identity`
   file it exits, and asks for an empty folder. That is the safe course, since the file says whose
   folder it is and in what format. The manual now says so, and the check requires that refusal.
2. **P2 was stated without its exception.** This came from reading, and was then reproduced on the
   tree. A region leaves the map at version 6. For four minutes its former keys get only a deposed
   store's reports, at version 1, which count as fresh. Its ID is forgotten, and its late report at
   version 4 is saved, so a lookup by ID goes back. Lookups by key cannot. The only cure seen is to
   remember every ID for ever, so the behaviour stays, and `docs/guarantees.md` states it.
3. **A feed server or store that restarts after every founder was replaced finds no cluster.** The
   check had given it the first addresses. It now keeps them in a settings file, and the manual says
   that an operator must too.

## Can it fail?

Besides 26 doctored records, the eight planted bugs were run against it with `test/planted/run`.
Each is also caught by the test that its patch names.

| Planted | Independent check |
|---|---|
| Reading without ReadIndex; forgetting a gap's floor; replaying payloads; voting from an old disk | `TestMap`, short |
| Resolving past an open transaction | `TestFeeds`, short |
| Dropping a range in transit | Missed by the short run. Caught with `-rounds 1`, after the stores were given long transactions |
| Answering from a half-built index | Missed by the short run, probably since it ends before a snapshot. Caught with `-rounds 1` |
| Acknowledging before the sync | **Missed**: a killed process keeps the page cache |
