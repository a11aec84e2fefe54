# KF16: nothing refuses subscribers for want of cores (open)

**Found by** runs of the simulator ([wide crowds](../delivery/wide-crowds.md)): 5,000 subscribers under TLS, on 8 cores, waited 10 s.

**Cause.** A feed server admits subscribers by its memory and its descriptors alone.

**Not fixed.** Refusing newcomers while the server's timers are late was turned down on paper: after a failure it would refuse those who have just lost their server, on all the others at once.
In `go run ./test/known KF16`, 5,000 subscribers of two servers on one core waited 2.4 s.
