# CM11: a survey promoted a stale copy

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** After two losses with a survey between them, keys were granted from a copy that was two moves old, though the newest had rejoined.
- **Cause:** A claim that was leaving ranked by its store's last plan, and not by the one under which it left.
- **Fix:** As [CM2](CM2.md): a copy ranks by when it was last served.
- **Cost:** None.
- **Test:** `TestTheBestCopyOfLostKeysIsGranted`, and the model's "no plan lifts a claim that is leaving" with `-deep`.
- **A fault of the checker:** the deep search then reported a lost write in two restores, where the second gave the key to the store that had every write. It had counted that copy as outdated by a claim that was leaving, and that nobody ever served. Such a claim now outdates others only once its taker confirms a write.
