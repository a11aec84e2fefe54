# TC6: a member that once moved with `--peer-via` could not move again

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** The second move was saved, and the others went on dialling the address of the first.

**Cause.** The detour was kept by ID for the life of the process.

**Fix.** It ends when a serving replica finds that address on record. It costs nothing. A replica that is started with the outdated flag still obeys it.

**Test.** `TestADetourEndsOnceItIsTheAddressOnRecord`.

**What failed, and wrong guesses.** Tying the detour to the first address dialled would break it at any start that replays an earlier move.
