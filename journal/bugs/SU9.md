# SU9: a shortened TTL ran out under a live subscriber

**Found by** a model acting as a tester.

**How it showed.** A TTL was cut from an hour to 2 s, and the subscription was deleted while it was being consumed.

**Cause.** The replicas applied it at once. The subscriber learns of it only at its next save, up to 5 s later.

**Fix.** From cluster version 5, while a subscriber holds the subscription, a shorter TTL counts from 5 s later. It never has more time than it had.
So one whose subscriber has crashed lasts up to 5 s longer.

**Test.** `TestASubscriberHasTimeToLearnOfAShorterTTL`.

**Rejected.** Keeping the old TTL until the next save: an administrator could then not hasten the end of one whose subscriber has crashed.
