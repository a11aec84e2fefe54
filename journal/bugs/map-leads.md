# Leads on a replica's limits

A model acting as a tester of the map suspected these.

| Lead | Result | Test |
|---|---|---|
| Commands other than reports have no fair share | Fixed. One of over 2 KiB goes through the fair queue, in an account for its caller's host and certificate. Beside 32 callers that sent invalid saves of 1,000 KiB, a report took a median of 15.6 ms before and 3.4 ms after, as with none (one run each, on a busy machine) | `TestLongCommandsTakeTurnsAndAreRefusedToTheirCallerAlone` |
| A report's peers have no limit while it is decoded | Fixed: 17 are kept, which is enough for the same verdict | `TestAListOfPeersTakesNoMoreThanShowsThatItIsTooLong` |
| A refusal that quotes a byte which is not UTF-8 cannot be sent | Fixed where a refusal becomes a gRPC status | `TestARefusalThatQuotesBytesKeepsItsReasonOverGRPC` |
| A new owner can shorten a TTL; old fences can be pushed out | Fixed as [LE22](LE22.md) and [LE6](LE6.md) | There |

**What failed.** A caller past its share was first refused, as a store is. `TestADefaultClientReadsEverythingInPages`, which saves many long subscriptions at once over plain gRPC, showed that
this breaks ordinary programs. Such a call holds its request anyway, so now it waits. Short commands stay outside the queue: counting them as light would slow a store that loads the map alone.
