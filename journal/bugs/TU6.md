# TU6: with a full disk, one slow store stopped a healthy store's feed

**Found by** a model acting as a tester of the [bound on slow frames](spool.md), which caused it. It was never released.

**How it showed.** A feed server's disk took nothing. A store at 100 KB a second had three values of 8 MiB on the way. Another's value, which needed 160 ms, was refused at each try.

**Cause.** One store could have all the memory for frames that no disk takes, and a frame that missed its 100 ms had nowhere else to go.

**Fix.** A store has 8 MiB of that, or one frame. A frame that finds none keeps its room for up to 1 s more, if its pace so far shows that to be enough.

**Cost.** With a full disk, three slow frames can still keep out a fourth that takes over 1 s: `TestTU6_` in test/known/capture. The share at first [let readers starve a stream](UB2.md).

**Test.** `TestSlowStoresKeepNoOtherFromALongFrameWithoutADisk` in internal/feed/capture.
