# CN12: two copiers that started together ended each other

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** In 5 of 240 pairs, one `sqlitecopy` lost the file and the other the subscription.

**Cause.** The two could be taken in opposite orders.

**Fix.** The subscription is taken inside a transaction that checks the file's owner.

**Cost.** The file's write lock is held while subscribing.

**Test.** A new step in `TestTheCopyIsRightBesideAPausedTwin`.
