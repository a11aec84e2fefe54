# KB14: only the long check guarded the imports' gates

**Found by** a model reading the records. The gates had lost or reordered changes in 3 runs of 55, were [fixed twice](../capture/parallel-frontier.md#imports-beside-a-held-one), and CI's short check had never shown either fault.

**Fix.** `TestNoInterleavingOfImportsLosesOrReordersAChange` drives a real source and log through 300 seeds, in about a second. Overlapping imports start, fall behind, reconnect and skip, while their keys are captured and let go.
Every reader must get each key's changes in order, be resolved past none that it lacks, and catch up at the end.

**What it catches.** Six faults were planted, one at a time, and each failed within ten seeds: a cursor that does not go back when its gate rises, and a gated import counted as everyone's at a
handover (the two old faults); such an import counted as everyone's at any time; a filter of repeats that ignores gates; a plan that forgets the last one's gate; and a skip that raises no gate.

It has no goroutines, so races between a plan and its readers are left to the long check.
