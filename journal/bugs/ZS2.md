# ZS2: a move to a node of v0.6.0 over a slow link is tried twice

**Found by** a model acting as tester, which judged that it breaks no promise.

**How it shows.** Over 1 Mbit/s, a move from an upgraded examples/node takes up to 1.9 times as long. It ends.

**Cause.** The old taker gives no sign of life while buffers drain, so the giver gives up its first try after 10 s.

**Fix.** None. A giver cannot tell that from a dead taker, and it passes once the taker is upgraded.

**Test.** None.
