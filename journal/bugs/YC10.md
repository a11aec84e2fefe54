# YC10: IDs repeated after a jump that the stores had seen

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A backup was restored on a fast clock, and then again on a true one. The second cluster handed out the first one's last IDs.
- **Cause:** A roll's last ID became the floor, though a roll is older than the loss ([RT1](RT1.md)).
- **Fix:** If a folder has seen an ID above the restore's floor, the counter also passes all that the limit on their rate allows for since the backup.
- **Cost:** As many IDs as the usual floor takes in that time, and section 143 of snapshots.
- **Test:** `TestIDsFromAfterTheLastRollAreNotHandedOutAgain`.
