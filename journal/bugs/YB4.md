# YB4: a sink spent most of its time on requests that timed out

**Found by** a model acting as a tester, on the programs of 4f41b816. It came with the fix of [XS1](XS1.md).

**How it showed.** Behind a proxy that answers 504 after 1 s, three of every four requests failed, and the sink fell behind at 38% of the webhook's capacity.

**Cause.** Each quick success doubled the request, and nothing remembered what that length had just cost.

**Fix.** After three quick failures at one length, the halved length stays until successes have taken eight times as long. Any failure ends that, since length is then not the cause.

**Tried first.** Charging every failure of a request that was longer than the last one taken. One lost request then kept all short for minutes ([ZF3](ZF3.md), [ZF11](ZF11.md)).

**Cost.** Such a webhook still sees failures for about a ninth of the time. One that fails exactly three times between successes, whatever the length, gets shorter requests than before.

**Test.** `TestAWebhookBehindAnImpatientProxyIsKeptAtWork`.

This rule was replaced in its turn: see [VF1](VF1.md).
