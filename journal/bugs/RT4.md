# RT4: a second restore lost writes

- **Found by:** A model that read the code, and another that then showed it on the real programs.
- **How it showed:** The same backup was restored twice. The second list had a store that the first restore had given up, and lacked a newer one. Old values came back.
- **Cause:** The backup's table of stores was taken for the whole truth.
- **Fix:** As [RT18](RT18.md). The claims of a store that was given up also become spares, so that they serve only with consent.
- **What is left:** only stores that were given up return. In one history store 1 stops after the backup, and nothing more happens. In the other it is then given up, and store 2 joins and gets its keys.
  The backup and store 1's folder are the same, and the first must open. Store 2 is refused if it comes later. The case is in `test/known/restores`.
- **Cost:** That of [rolls](../ownership/rolls.md#cost).
- **Test:** `TestARestoreLearnsFromStoresWithClaims`: "so does a list from before any has come" and "a store that was given up is no owner".
