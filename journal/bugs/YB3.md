# YB3: a lone sink fenced itself

**Found by** a model acting as a tester, on the programs of 4f41b816.

**How it showed.** Kafka reported a gap while the feed servers were away. The sink exited with "resumed by another subscriber".

**Cause.** Each `Subscribe` took a new token, and one that then failed did not return it.

**Fix.** A sink takes one token in its life, and subscribes under it with `SubscribeOptions.FencingToken`. That also closes the moment between proving the old token and taking a new one.

**Cost.** One more option in the SDK.

**Test.** `TestASinkThatBeginsAgainOutlastsTheFeedServers`.
