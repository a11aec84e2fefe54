# RT8: a tool that registers a silent store fences it

**Found by** a model that was reading the code. It was listed as KC20, and a model acting as a tester showed it on the programs of 528707f1.

**How it shows.** A tool calls `RegisterStore` to change the labels of a paused store without claims. The store wakes, and stops as fenced. Nothing is lost.

**Cause.** A store that has died and been started again sends the same request, after the same silence.

**Not fixed.** `RegisterStore` promises its caller that the last process is fenced once it returns, so the two cannot get different answers. Version 5 put the fence off until the first timestamp, which is a weaker promise.
To demand `TakeOverStore` of every successor would keep each store that follows v0.6.0's manual from restarting. Tools have `SetStoreLabels`, and a store that registers a folder is safe from them.

**Test.** The known case.
