# KN12: a feed server's certificate acted, and was logged, as any administrator

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** With one header it gave a subscription away and cut its TTL, and the line named an administrator of its choice.

**Cause.** Whoever a feed server named took its place entirely.

**Fix.** For another, it may only resume a subscription and save with a token. Lines name its own certificate, with `for=` and the name that it gave.

**Test.** `TestAFeedServerOnlyConsumesForOthers`.

**Cost.** None. A feed server can still consume as anyone, which is its role: it has every change anyway. A store's and a gateway's certificates are as they were.
