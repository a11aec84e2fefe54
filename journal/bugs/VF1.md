# VF1: after an outage of its webhook, a sink sent one change at a time

**Found by** a model acting as a tester, on the programs of cdbbc799. It came with the fix of [YB4](YB4.md), as [ZF3](ZF3.md) and [ZF11](ZF11.md) did.

**How it showed.** A webhook answered 503 for 30 s. 40 s later, 12 of 36 sinks were still losing ground.

**Cause.** Requests stayed short for eight times as long as three failures had taken, the sink's own pauses included. The rule took failures alone as proof that length was the cause.

**Fix.** The rule is replaced by one with no clock. A length counts as the cause only if it fails just after the sink has grown to it. Each time that happens in a row, twice as many requests must succeed before the next try, up to 64. An outage is at most one such failure.

**Cost.** Behind a proxy that cuts long requests off, the first tries come closer together than before.

**Test.** `TestAnOutageKeepsNoRequestsShort`, for outages of 0 to 39 failures.

Counting requests was wrong where failures are slow: see [NF3](NF3.md).
