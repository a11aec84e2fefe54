# TE8: status took a lost member for the one that had its ID

**Found by** a model acting as a tester, on the first version of [lineages](../consensus/lineages.md).

**How it showed.** A forced recovery lost a `member add`. The next one got the same ID, and waited for good while the first replica was among the endpoints.

**Cause.** The survey matched a member with the first endpoint that had its ID.

**Fix.** Not if that replica has the ID on record for another address. It costs nothing.

**Test.** `TestALostMemberIsNotTakenForTheOneThatHasItsID`.

**What failed, and wrong guesses.** Nothing.
