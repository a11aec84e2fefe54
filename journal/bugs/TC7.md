# TC7: `recover --yes` put timestamps years ahead, on the word of files' dates

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A survivor's folder came through an archive that dates every file in 2021. Timestamps started in 2033.

**Cause.** The dates were taken to show that the old leader's clock ran six years fast. Only a backup's own clock limited them.

**Fix.** Dates over a day behind the state are not used, and the command asks for `--time-floor`, since either could be right. An error of hours is still followed, which is the safe direction.

**Test.** `TestFileDatesAloneDoNotPutTimestampsYearsAhead`.
