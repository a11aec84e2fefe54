# XS1: a webhook that often failed got one change a request

**Found by** a model acting as a tester, on the programs of 0f354bad.

**How it showed.** With 502 for every other request, about 370 of 2,000 changes had come 30 s after the load ended.

**Cause.** Since cca0c3fb each quick 5xx halved the request, and a success at most doubled it.

**Fix.** A rejection or a slow failure still halves at once. Quick failures halve only at every third in a row. If a lone change fails too, the length was not the cause, and the full length is tried again.

**Cost.** A webhook that answers 5xx to long requests takes three tries for each halving. One that fails six or more times between successes can still get short requests.

**Test.** `TestAWebhookThatOftenFailsStillGetsLongRequests`.
