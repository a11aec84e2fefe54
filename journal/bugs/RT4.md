# RT4: a second restore lost writes

- **Found by:** A model that read the code, and another that then showed it on the real programs.
- **How it showed:** The same backup was restored twice. The second list had a store that the first restore had given up, and lacked a newer one. Old values came back.
- **Cause:** The backup's table of stores was taken for the whole truth.
- **Fix:** As [RT18](RT18.md). The claims of a store that was given up also become spares, so that they serve only with consent.
- **Cost:** That of [rolls](../rolls.md#cost).
- **Test:** `TestARestoreLearnsFromStoresWithClaims`: "so does a list from before any has come" and "a store that was given up is no owner".
