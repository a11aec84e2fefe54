# ZR10: keys are made anew beside old replicas of another certificate authority

- **Found by:** A model acting as tester, on the real programs.
- **How it shows:** Two stores confirm writes to one key.
- **Cause:** A handshake that fails counts as silence.
- **State:** Open, as part of [RT5](RT5.md). Such a server cannot say which cluster it is. To refuse beside any would let an unrelated one at an old address stop surveys for good. No test here shows it.
