# KC26: the open writes that a feed server tracked had no limit

**Found by** reading: the manual said so, against P11.

**Cause.** Every hold that a store announced was kept.

**Fix.** Once holds take 128 MiB, each store may add only 32 KiB more. A stretch of keys that would pass that stands still, and is attached again when its holds fit. Nothing is lost, and other stores' ordinary writes go on.
Refusing `Begin` at the store would not bound a server that follows hundreds, nor a store with a program of its own.

**Cost.** Eight bytes a hold. While the limit is reached, any store's large transaction makes its keys wait, and those are asked for again at each tick.

**Test.** `TestOpenWritesPastTheLimitWaitAndHoldUpNoOtherStore`. With both limits at 100 bytes, the seeds of `TestAnyInterleaving` stood still, as they must, and none lost a change.

**Later.** 32 KiB was too little for a busy store beside the full one. [XF4](XF4.md) changed the rule.
