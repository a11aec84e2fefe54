# JM2: splits with short keys escaped their pacing

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** One store kept sending splits of 11,000 pieces with keys of 3 bytes. It got 240,000 to 315,000 pieces a second judged, where 13,000 pieces got 6,000, and another store's heartbeats took up to 62 ms at the median.

**Cause.** A split waited for its store's second bucket only if its bytes were many. The time of its last step goes by its pieces, and what was charged for those afterwards went to a bucket that nobody consulted.

**Fix.** Every split that goes in parts waits for that bucket and is charged to it. The case then gets 6,600 pieces a second, and the median is 0.7 to 0.9 ms. Splits of 500 pieces, which are whole, get 110,000 and leave it at 0.8 to 2 ms.

**Not chosen.** A higher price for each piece only moves the edge, to 4,200 pieces.

**Test.** `TestASplitThatIsSentOverAndOverIsPacedHoweverShortItIs`.

**Cost.** Splits of 513 to about 2,500 pieces now have the limit of longer ones: 2 MiB a second after the first 6, and less if their IDs are not new.
