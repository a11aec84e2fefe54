# CM11: a survey promoted a stale copy

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** After two losses with a survey between them, keys were granted from a copy that was two moves old, though the newest had rejoined.
- **Cause:** A claim that was leaving ranked by its store's last plan, and not by the one under which it left.
- **Fix:** As [CM2](CM2.md): a copy ranks by when it was last served.
- **Cost:** None.
- **Test:** `TestTheBestCopyOfLostKeysIsGranted`, and the model's "no plan lifts a claim that is leaving" with `-deep`.
