# HP2: requests over HTTP that failed were outside the budget

**Found by** a model that tried each kind of HTTP crowd while it timed [HP1](HP1.md).

**How it showed.** 200 clients posted a body with a misspelt field to the leader, back to back. It answered 52,000 a second, and the heartbeats' p99 went from 8 ms to 33. An unknown route under `/v1/` was as free. That breaks P11.

**Cause.** Requests under `/v1/` waited for no turn, since they have one as reads. One that failed in routing, in decoding or at the guard never became a read.

**Fix.** Any such request that ends with a status of 300 or more pays as a refusal does, before its answer is sent. A 429 has already waited. The same crowd then had 11,500 answers a second, and heartbeats 8 ms. [The runs](../requests/http-answers.md#a-crowd) are single ones.

**Test.** `TestARequestThatFailsBeforeItIsAReadPaysAllTheSame`.

**Cost.** An error from an overloaded replica can take a second longer. A read that the replica itself refuses pays twice. A feed server or gateway gives 1,000 errors a second to connections that are kept open.
