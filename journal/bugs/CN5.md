# CN5: a webhook's `Host` header was dropped

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** `--header 'Host: ...'` was accepted, and not sent.

**Cause.** Go takes the host from a field of its own.

**Fix.** That field is set.

**Cost.** None.

**Test.** `TestAWebhookCanRefuseASinkThatWasReplaced`, whose receiver takes only that host.
