# ZF9: after a restore, a half-seeded folder lost a part's contents

**Found by** a model acting as a tester, on the programs of d72d2350.

**How it showed.** Part 0 had a marker, and part 1 none. A plain start was refused. With the lowest marker there was, 20 of 20 keys of part 1 never came.

**Cause.** Any marker was refused while contents were owed, even where the ID showed it to be the subscription's own. And `--after` raised a part that had no marker.

**Fix.** An ID settles whose a marker is, so the plain start works. `--after` is refused while only some parts have a marker.

**Cost.** None. A subscription from before version 7 has no ID, and still needs a new folder.

**Test.** `TestAHalfSeededFolderGetsTheRestOfItsContents`.
