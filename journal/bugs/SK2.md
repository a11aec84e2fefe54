# SK2: a webhook sink stayed on a dead HTTP/2 connection

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** A proxy stopped passing bytes on its open connections. The sink timed out every 35 s, and never dialled again.

**Cause.** A timeout ends only the stream.

**Fix.** Each part has its own connection, and gives it up after any request that gets no answer.

**Cost.** One connection for each part, with HTTP/2 too.

**Test.** `TestAWebhookLeavesASilentConnection`.
