# JM3: a split overtook its own merge

**Found by** a model acting as a tester, which read the pacing that version 8 added.

**How it showed.** One Reporter announced 400 merges of four regions, each followed by an unmeasured split. 84 merges were called outdated, and the map had 134,800 bytes of 160,000.

**Cause.** Once an entry has replaced 512 regions, a report that replaces four or more is asked for again. The reports after it went on, and a split's pieces are too narrow to wait. The client guarded a measured report only by sending it in full, which no longer ensured that it was judged.

**Fix.** Two halves, since a report can be overtaken within its message or by the next.

- From cluster version 9, a report that reshapes keys waits if the entry has asked its store again for a full report there (`regiontree/turns.go`). That covers the other reason for asking again too, a reset.
- The Reporter sends no full report while another message has an unanswered one of the same keys. `proto/README.md` asks the same of a store over gRPC.

| Option | Why not |
|---|---|
| Ask again for all that follows in the entry | One store's broad merges would hold up every other store's splits |
| Ask again for all that follows from that store | Its splits of other keys would wait too, which an existing test forbids |
| Keep each waiting report's range | Quadratic in an entry's reports. One range around them all, for each store, costs one comparison, and only makes a few more wait for one round trip |
| Judge a message whole or not at all | 512 merges of 16 regions would hold the tree for some 10 ms |
| Only the client: end a message at each dependent report | A round trip for each merge, and no help to other clients |

**Tests.** `TestNoReportOvertakesOneOfItsKeysThatIsAskedForAgain` and `TestAnAnnouncementWaitsForAnUnansweredOneOfItsKeys`. The tester's case and its control pass.
`TestAReporterSendsNothingBehindASplitThatUsesUpItsCredit` sent one split twice, and now sends two of other keys, so that it still tests the credit.

**Cost.** Nothing for heartbeats. Full messages of announcements that share keys go one round trip apart.

## Long messages over gRPC

A model acting as a tester showed the same loss of size within one message of over 512 reports, which the leader cuts into several entries. The leader now ends such a message before a report that has no size or no counter, if an earlier slice has a full report of its region, and asks for the rest again. Remembering the turns across entries would have put them into snapshots.
That costs such a message a round trip for each 250 reports at worst, and any other nothing. The test is `TestALongMessageEndsBeforeAReportThatCouldOvertakeAnother`.
