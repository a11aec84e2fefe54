# A damaged disk on a feed server changed the values that it delivered

**Found by** a model that read the fix of [TN1](TN1-TN2-TN3-TN4.md), which caused it. It was never released.

**How it showed.** On real processes, a store sent a value of 2 MiB at 1 MB a second, and six bytes of the file that it was arriving in were overwritten. The subscriber was given those bytes in the value.
By the code, a call to that disk that hung stopped the store's stream for good, and without a disk nothing bounded the slow frames in memory.

**Cause.** The file had none of the guards that the log's files have.

**Fix.** What is read back must match a checksum, and a call is given up after 3 s. The frame then fails as if its connection had broken, and is asked for again. The disk is left alone for a minute,
or one that always fails would pass no frame. What no disk takes has 32 MiB, and a frame that does not fit is asked for again too. In the same case the right value then came, 2 s later.

**Cost.** A slow frame keeps its room until its first part has been written. Without a disk, slow stores can keep each other from their long frames. At first [one could stop a healthy store's](TU6.md).

**Tests.** `TestASlowAnswerComesWholeWhateverTheDiskDoes` and `TestSlowFramesThatNoDiskTakesAreBounded` in internal/feed/capture.
