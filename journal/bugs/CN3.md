# CN3: a webhook sink never shortened a request that timed out

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** After an outage, a backlog that took 46 s to handle was abandoned after 30 s, again and again.

**Cause.** Only a final status halved a request, and the 30 s included the upload.

**Fix.** Every failure but 429 halves it, and it grows again while answers come in time. The 30 s count from the last byte that was taken.

**Cost.** A few short requests after a failure.

**Test.** `TestAWebhookGetsNoMoreAtOnceThanItCanAnswer`, `TestAWebhookIsWaitedForWhileItTakesALongChange`.
