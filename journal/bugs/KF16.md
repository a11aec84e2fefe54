# KF16: nothing refuses subscribers for want of cores (open)

**Found by** runs of the simulator ([wide crowds](../delivery/wide-crowds.md)): 5,000 subscribers under TLS, on 8 cores, waited 10 s.

**Cause.** A feed server admits subscribers by its memory and its descriptors alone.

**Not fixed.** Refusing newcomers while the server's timers are late was turned down on paper: after a failure it would refuse those who have just lost their server, on all the others at once.
In `go run ./test/known KF16`, 5,000 subscribers of two servers on one core waited 2.4 s.

**Tried since:** [longer rounds while the server's timers are late](../../experiments/ingest/longer-rounds-when-late.patch), up to 180 ms, so that capture does not queue behind them and nobody need be refused.
With the case's load for 6 s, and that core to the servers alone, delivery p99 was 2.1, 1.4 and 4.8 s, against 1.4, 1.4 and 1.5 without. One earlier run had 0.5.
The guess was that messages fill the core. But the bytes nearly do by themselves: the 5,000 are sent some 650 MB a second, however few messages that takes. So only a refusal can cure this case.
