# NO1: a group's first sink began each part at that part's own checkpoint

**Found by** a model acting as a tester, with real processes.

**How it showed.** Go workers, or sinks of v0.7.0, had left one part stuck. A sink with the checkpoint as `--after` lacked 10 of 12 later changes.

**Cause.** Parts were rewound only if the subscription had had a destination.

**Fix.** They are rewound for a first one too, and taken from whoever holds them. The first fix of [JS5](JS5.md) had covered only workers that consumed under cluster version 9.

**Cost.** A sink that continues an older one's destination repeats what the parts had sent past the lowest checkpoint.

**Test.** `TestAFirstDestinationGetsWhatEarlierWorkersHadOfAPart`.
