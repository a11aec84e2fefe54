# TR1: a busy region that was attached through a relay stalled its feeds

**Found by** a model acting as a tester. It came from a fix that gave every scan to attach keys less room at first, and was never released.

**How it showed.** A feed server was cut off from a store, onto which a region with 400 KB of writes a second moved. Its feeds stood still for 36 to over 60 s, while the store read its history 14 times a second.

**Cause.** A relay gives only the length of an answer that does not fit, and the server asked again with room for that and 8 KiB. An answer to attach keys reaches to the present,
so it had outgrown the room each time, until it was as long as any can be.

**Fix.** From the second refusal on, the server makes room for twice the length. The first stays exact, since most answers do not grow.

**Cost.** Such a region is read three times, and may be charged twice its length.

**Test.** `TestARelayedAnswerThatKeepsGrowingIsReceived` in internal/feed/relay.
