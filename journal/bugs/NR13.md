# NR13. A true vouch in mid-upgrade left the old release's seal good

- **Found by** a model acting as tester, with real processes. It came with [the new rule](../consensus/running-only.md), and no release had it.
- **How it showed.** Of three, a replica stopped on v0.8.0 with one witness, started on the new release while that was cut off, and was truly vouched for. Its machine later went back to the snapshot from before the upgrade, and the witness approved it. A write was lost in 5 runs of 5.
- **Cause.** I had deleted the wait for witnesses, and left it to the manual that an upgrade needs every voter up. My search let disks go back only once the upgrade was over.
- **Fix.** While the folder has an earlier release's seal, the operator's word counts only with that seal's witnesses, or with `--crashed`. That holds for `--trust-disk` too, and for the answers of v0.8.0's replicas.
  The search now also puts disks back in mid-upgrade, among three and four voters, and found this within 11 stories.
- **Cost.** Thirty lines that matter for one start of each replica.
- **Test.** `TestUpgradeTakesNoVouchWithoutAVoterThatSawTheStop`, `TestUpgradeLosesNothingInAnyScenes`.
