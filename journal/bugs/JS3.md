# JS3: a frozen sink of an earlier subscription committed an old value last

**Found by** a model acting as a tester, on the programs of 53a99d6f.

**How it showed.** A subscription of two parts was made again with one. The old sink woke and committed its queue after the new one's records.

**Cause.** A sink fenced only the transactional IDs of its own parts.

**Fix.** A subscription that is new to a topic first fences all 64 parts of its own name, and of every other name whose records it has read, as far as its rights go. A live neighbour connects again.

**Cost.** 64 requests for each name, once, and one repeated transaction for a neighbour.

**Test.** `TestEveryPartOfAnEarlierSubscriptionIsFenced`.
