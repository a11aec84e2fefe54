# CC6: `sink --after` moved only that sink's parts

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** With another sink running, the flag was accepted, and the other's checkpoints stayed.

**Cause.** It was applied to each part as that was given.

**Fix.** The sink moves all parts in one save before it joins. It refuses while other workers run, since that would end them.

**Cost.** The other sinks must be stopped first.

**Test.** `TestASinksStartMovesEveryPartOrIsRefused`.
