# TL6, TL7: after a reset an outdated copy was served, or shut its true leader out

**Found by** a model acting as a tester of the clients and connectors.

**How they showed.** A node with an old folder ran on through a reset, while the true leader was down. TL6: it served old values, if it had never been told that leader's name. TL7: if it waited as it should,
a piece that the leader had split off was refused on its return, and nobody served those keys.

**Cause.** TL6: rivals came only from verdicts, which name one store, or none if they are abridged. TL7: the copy's second report used up the reset's mark, and the reset's own tombstone then stood against the piece.

**Fix.** An outdated copy also waits for each store from which a newer one was [displaced](../placement/placement.md#displaced-regions). No tombstone stands against a store's report of its displaced keys, until it has answered the reset's roll call.

**Tests.** `TestAnOutdatedCopyWaitsForALeaderThatItHasNotHeardOf`, `TestADisplacedRegionReturnsHoweverOftenAnOlderCopyWasReported`.

**What failed.** On paper, for TL7: a copy that waits stops reporting. It must then name all that it has in roll calls, and two large stores would wait for each other. A store that answers
no roll calls gets no grace, since it may be repeating a wrong report: it needs a second reset.
