# KB20: a gRPC without two private methods would have panicked a server at its first call

**Found by** a model, reading the project's records. No release showed it.

**Cause.** To learn a request's length before receiving it, the port asserts methods of a type that is internal to gRPC, which the compiler cannot check.

**Fix.** The first port that a process opens makes one call in memory, and fails the start with gRPC's version if the methods are missing.

**Test.** `TestAGRPCThatCannotReadAMessageInTwoStepsStopsTheStart`.
