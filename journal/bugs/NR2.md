# NR2: a survey did not name the piece that a stuck copy blocked

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A region needed the vote of a store whose copy was from before its split. Only the other, lost piece was named, and giving up that store cost this one too.
- **Cause:** The fix of [WS4](WS4.md) counted an earlier copy as a vote, even if that was stuck itself.
- **Fix:** Such a copy no longer counts, so both pieces are named. The advice says what giving up loses. That the piece is not served is the open part of [ZS3](ZS3.md).
- **Test:** `TestKeysThatCanElectNoLeaderAreNamedAndKept`, in internal/replica/plan.
