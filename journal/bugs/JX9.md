# JX9: a follower could not catch up on long values

**Found by** a model acting as tester, on the programs of 53a99d6f.

This is [JK1](JK1.md), which a second model found with 24 values of 8 MiB. Its case passes too.
