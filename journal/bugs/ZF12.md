# ZF12: a sink whose webhook hangs up or answers 502 ends the healthy one

**Found by** a model acting as a tester, on the programs of 2042be72.

**Cause.** The check takes either for what a sound receiver may make of an empty request.

**Open,** as part of [ZF2](ZF2.md), whose known case stands for both. To wait instead would keep a receiver that fails on an empty body, as one written for v0.6.0 may, from ever getting a sink.
