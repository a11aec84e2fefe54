# ZN1: wide feeds stand still while a zone is frozen, on a fleet

**Found by** running `zone` under TLS on 38 machines, with eight feed servers and 3,000 subscribers to every key. The leader, a gateway, a feed server and a third of the stores freeze for 30 s. **Still open, and the cause is unknown.**

**How it showed.** In both runs the lag's p99 rose by a second each second until after the thaw, to 34 and 40 s, though the takeovers end within about 7 s. There were 14 and 37 million repeats. No change was lost or out of order.

**What is known.** A [deposed store's claims](../capture/takeovers.md#a-deposed-store-that-still-answers) kept keys in dispute. That was mended between the runs, and was not enough.
The second run was also spoilt: every server had begun to pace its subscribers before the freeze, and the host stole up to two thirds of the stores' machines. Its median lag was 2.4 s, so only some subscribers stood still.

**Suspect.** Those that left the frozen server get no resolved timestamp until they have caught up on another.

**Not reproduced** on one machine, with 100 subscribers, no TLS and no readers of the map: feeds were current 0.3 s after the last takeover. With 3,000 on a few cores the simulator was too late to tell. So it has no case. Next, run that with all 3,000, and ask `quarry lag` during the freeze, as `experiments/takeover/run` can.
