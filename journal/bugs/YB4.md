# YB4: a sink spent most of its time on requests that timed out

**Found by** a model acting as a tester, on the programs of 4f41b816. It came with the fix of [XS1](XS1.md).

**How it showed.** Behind a proxy that answers 504 after 1 s, three of every four requests failed, and the sink fell behind at 38% of the webhook's capacity.

**Cause.** Each quick success doubled the request, and nothing remembered what that length had just cost.

**Fix.** After failures of a longer request than the last that was taken, the length stays until successes have taken eight times as long. A failure at a length that has worked ends that, since length is then not the cause.

**Cost.** Such a webhook still sees failures for about a ninth of the time. One that fails exactly three times between successes, whatever the length, gets shorter requests than before.

**Test.** `TestAWebhookBehindAnImpatientProxyIsKeptAtWork`.
