# Slow stores kept the memory for long frames from healthy ones

**Found by** a model acting as a tester of the fix for [CA5](CA5-SU2-TJ3.md), which caused the first three.

**How it showed.** Beside stores that sent 8 MiB at 400 KB a second, a healthy store's live changes (TN1), its catch-up (TN2) and reads of its long values (TN3) waited 20 s.
Readers of a silent store's keys in a gap of the map kept another from its survey for over 10 s (TN4).

**Cause.** A frame was charged from its header until it had arrived. The fix had counted on a store that stops, which is dropped after 3 s, and not on one that goes on slowly.
A survey that found no owner kept the one turn while it waited for a store known to be silent.

**Fix.** A frame has its room for 100 ms. Then it gives that back, comes to a file with no name, and waits its turn again once it is whole. An answer to attach keys gives back the shared
part of its charge after a second's wait for its store's stream. A survey ends its turn once the stores that were not silent have answered.

**Cost.** A slow frame is written and read once, and takes a descriptor. Each still delays the others by up to 100 ms, four at a time. The file [had no guards](spool.md) at first.
One answer for each store whose stream is behind is in memory uncharged. A server that reads a slow store through another's relay still keeps its room meanwhile. `TestTN1_` in test/known/capture shows both.

**Tests.** `TestSlowStoresKeepNoMemoryFromOthers` and `TestReadersOfASilentStoresKeysKeepNobodyFromASurvey`.
