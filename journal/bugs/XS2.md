# XS2: a sink without the right to write ended the healthy one

**Found by** a model acting as a tester, on the programs of 0f354bad.

**How it showed.** A second sink with a stale token, or no right to the transactional ID, took the subscription over and exited.

**Cause.** The check before taking over only dialled a webhook, and only read a topic.

**Fix.** A webhook gets a request with no lines, whose sequence number is below every other. Only an answer about the sender or the path ends the sink, since a receiver may make anything of an empty body.
For Kafka the check takes a producer ID for `quarry/TOPIC/NAME/check`, which fences nobody, and reads the user's rights to the topic.

**Tried first.** Asking for the coordinator of part 0's ID, which needs only the right to describe it. **Rejected:** repeating a marker, since none may precede the contents, and having the replaced sink stand by, which needs a timer.

**Cost.** One more request at the start, which a webhook can get beside the healthy sink's. A user needs the whole prefix of IDs, as the manual says.

**Tests.** `TestAWebhookTurnsASinkAwayBeforeItTakesOver`, `TestKafkaTurnsAUserWhoMayNotWriteAwayBeforeItTakesOver`.
