# SK3: a subscription made again was hidden behind the old one's markers

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** It was dropped, made again with `--contents`, and sent to the same folder or topic. By the manual's rule a reader dropped all the contents.

**Cause.** A destination knew only the name.

**Fix.** From cluster version 7 a subscription has an ID. A folder and Kafka's markers keep it with a hash of the range, and a sink refuses another's. It also refuses to send contents behind any marker that it knows of. A webhook gets the ID in a header. See [sinks.md](../subscriptions/sinks.md#fences-and-identity).

**Cost.** A field in the protocol and in snapshots. A Kafka sink must be allowed to read its topic. Not caught: a webhook that ignores the header. A trimmed topic and a folder of v0.6.0 [now need `--after`](../subscriptions/sinks-guess-nothing.md).

**Test.** `TestASubscriptionMadeAgainIsNotHiddenByOldMarkers`, `TestATopicsLastMarkerIsFoundBehindOthersRecords`.
