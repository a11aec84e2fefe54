# WS3: a survey left out lost keys beyond a piece that a stale peer still had

**Found by** a model acting as tester.

**How it shows.** A peer misses a split, and pieces on both sides of one that it keeps are lost. A survey succeeds without listing them all.

**Cause.** The peer's old copy counts as holding them.

**Still open,** as part of [ZS3](ZS3.md), which has the attempt and the case.
