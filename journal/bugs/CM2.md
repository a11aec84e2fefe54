# CM2: the lower ID decided between two spares

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** Both ends of a move were given up and rejoined. The survey granted the giver's older copy.
- **Cause:** A spare forgot that it had been leaving, so the two tied.
- **Fix:** It keeps that, and the generation in which it left. The model had let any copy stand for writes that were given up. It now also requires the best that answered.
- **Cost:** None.
- **Test:** `TestTheBestCopyOfLostKeysIsGranted`, and the model's "a spare that was leaving says so" with `-deep`.
