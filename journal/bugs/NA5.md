# NA5: an emptied member with `--join` asked only those addresses for revocations

**Found by** a model acting as a tester, in the fix of [NT9](NT9.md).

**How it showed.** With the address in `--join` down, a revoked administrator got profiles for about a second, though another member was up.

**Cause.** It asked the addresses of `--join` in place of those in its member file.

**Fix.** It asks both.

**Test.** `TestAnEmptiedMemberAsksItsFormerPeersThoughItIsToJoinElsewhere`.

**Cost.** None.
