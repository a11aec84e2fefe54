# YC12: the manual's steps after a restore made a sink exit

- **Found by:** A model acting as tester, who followed the manual.
- **How it showed:** A subscription that was created again started from the present, so its sink could not resume from its last marker.
- **Cause:** The step left out `--after`.
- **Fix:** It has it now. No test covers that sentence.
