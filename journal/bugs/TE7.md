# TE7: after a restore that left one old address dead, clients were never told

**Found by** a model acting as a tester of the fixes.

**How it showed.** Watches and subscribers did not end, and route caches answered from the lost map for good.

**Cause.** The client's error was final only if every replica's was.

**Fix.** It is also final if no replica answers as the client's own, and most of their addresses are another cluster's. Once the client knows the members, only their addresses count: retired endpoints
at first did too, so dead ones hid a restore, and ones that another cluster had taken made an outage look like one.

**Test.** `TestAClusterIsReplacedOnceMostAddressesAreAnothersAndTheRestFail`, `TestARetiredEndpointDoesNotCountForOrAgainstAReplacement`.

**What failed, and wrong guesses.** With a minority of the addresses taken, or none, nothing tells a restore from an outage, and the client goes on trying.
