# ZF2: a sink that its webhook did not admit ended the healthy one

**Found by** a model acting as a tester, on the programs of d72d2350. It is [XS2](XS2.md) by three other roads.

**How it showed.** The second sink had no client certificate, was sent to a login page by 303, or had `http://` for an HTTPS port.

**Cause.** The check passed on any error after the handshake, but for a list of statuses.

**Fix.** Only an answer, a hang-up or silence from the receiver itself passes, and 303 is in the list.

**Left.** An HTTPS port answers plain HTTP with 400, and so may a sound receiver that dislikes an empty request. Only a request with lines tells them apart, and that needs the subscription.

**Later.** A subscription [remembers its destination](../subscriptions/sinks-guess-nothing.md#where-the-changes-go), so a sink with any other URL is refused before it takes over. One with the same URL, whose wrong header got 400 or 5xx, still ended the healthy one.

**Last fix.** A sink whose empty request gets neither 2xx nor 409 takes nothing over while the replicas say that the subscription is in use, and keeps asking. To require that answer always would have stopped receivers that dislike empty requests and work today.

**Cost.** A receiver that resets the connection at every empty request keeps a sink waiting. One that fails them gets one working sink at a time, and after a crash that sink's successor waits for up to 6 s.

**Tests.** `TestAWebhookThatWantsACertificateAdmitsNoSinkWithout`, `TestAWebhookTurnsASinkAwayBeforeItTakesOver` and `TestASinkThatItsWebhookDoesNotAdmitEndsNoOther`.
