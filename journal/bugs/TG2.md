# TG2: after LI4's fix, a program's own resolver was not used

**Found by** a model acting as a tester of the fixes.

**How it showed.** A program that assigned `net.DefaultResolver` could not reach its cluster by name.

**Cause.** The method was bound when the package was loaded.

**Fix.** The variable is read at each lookup.

**Test.** `TestAProgramsOwnDefaultResolverIsUsed`.
