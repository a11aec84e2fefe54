# CC7: one part's expiry cost the others their history, and then the subscription

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** A store was given up, so one part's feed expired. The retention point then passed a healthy part's checkpoint, and the subscription expired under its running worker.

**Cause.** Expiry was recorded for the whole subscription, which no save then renewed.

**Fix.** From cluster version 7 it is recorded for each part. The others' saves renew the subscription, and their checkpoints hold the retention point. Neither the expired part's saves nor a worker's own renewals do.

**Cost.** A field in snapshots. A part whose expiry nobody reports holds the retention point until the TTL ends.

**Test.** `TestOnePartsExpiryCostsTheOthersNothing`.
