# KF19: reports are slow to go round gateways that are cut off

**Found by** a model reading the project's records, and shown by one acting as tester.

**How it shows.** Eight gateways are cut off one by one, and come back. When all are then cut at once, heartbeats take over 5 s to reach the leader.

**Cause.** Probably that the client tries in turn each gateway that has ever answered, with a patience that the earlier cuts have doubled.

**Still open: no fix has been tried.**

**Case.** There is none in test/known, since it shows only as a real delay.
