# JF5: the contents followed their own receipt

**Found by** two models acting as testers, one of them in a checked record.

**How it showed.** A consumer confirmed the resolved timestamp that ended the contents, asked again, and got them all again.

**Cause.** That timestamp was the first checkpoint itself, so saving it changed nothing.

**Fix.** A subscription that is created from now keeps the next timestamp from being handed out, and its contents end there. One that is created in the past has no such neighbour, so a save can also say that they were consumed.

**What failed.** The second alone was the first fix. The outside checker then broke: it took a feed that starts at the first checkpoint to have the contents, as v0.8.0's SDK had said. So could a worker that empties its copy first.
Reading the contents one timestamp later would have hidden a change that had that timestamp. Holding their end back until the feed moved on would have mixed changes into them.

**Cost.** One timestamp, and two ways to say one thing. [NU7](NU7.md) has since made the second rare.

**Tests.** `TestContentsDoNotFollowTheirConfirmedEnd`, `TestEachPartOwesItsContentsUntilTheirEndIsConfirmed` and `TestNoWriteIsGivenTheTimestampThatEndsContents`.
