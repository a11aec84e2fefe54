# CO7, TI9: four of five might not go on after clean stops (one order is open)

Ended since: the operator can [vouch](../consensus/vouching.md), and nothing is lost.

**Found by** models acting as testers.

**How it showed.** E stops. A restarts. The other four stop, and A, B, C and E start. All stayed `recovering` until D started. Nothing was lost.
It was the same with a learner added after E's stop, or with E only slow to answer A's start, if all stopped before the next election (TI9).

| Cause | Fix |
|---|---|
| One seal that was not proved left each of the others a witness short | A sealed witness counts even if its own seal is not proved. Only a *named* witness must be, unless all the named ones vouch |
| At its fence A assumed that it had forgotten a later incarnation of whoever had not answered | A witness whose seal was proved inherits its own testimony, and adds its answerers' |
| Any change of membership voided every seal | Only a change of voters does |

[The rule](../consensus/clean-restarts.md) has the argument. It costs two optional fields, in a request and in the membership, which earlier releases ignore.
A replica of an earlier release that is stopped between its fence and the next election now leaves a seal that this release does not vouch for.

**Tests.** `TestSeedsWithAnyFourOfFiveAfterCleanStops` (27 of 60 seeds failed before) and `TestFourOfFiveComeBackThoughTheVotersChangedAfterTheFirstStop`.
For safety: the model, which now also checks that no fenced witness forgets a fence, and `TestAProvedWitnessInheritsWhatIsUnderWay`.

**Wrong guesses.** Inheriting only its own testimony, only the others', from too few of them, or without a proved seal: the model refutes each.
Inheriting the terms that the others were *asked for* fails too, since A's forgotten incarnation may have answered E's last round before they were asked it.

**What is left.** *Two* stop, the voters then change, and those two are among the four that come back. `go run ./test/known CO7` shows it, and is expected to fail.

**No rule for a start can cure that.** `TestTwoSealedCopiesFromBeforeAChangeOfVotersCannotEraseACommit` plays this story on the real code:

1. B is cut off. D and E stop, and their disks are copied. They start again with A and C for witnesses.
2. D and E are cut off. A, B and C replace C by F. B and F stop cleanly.
3. A, D and E commit. A dies, and the copies are put back. B, D, E and F start.

Only two disks of five are old, so P10 holds Quarry to those commits, and none of the four has them. Neither B nor F has heard from the later D or E. So all four hold what they would
if those had never run and A had stopped cleanly too, which is CO7's order. The terms are higher, as after any election. With a trial rule that lets such four go on,
the test fails: the replicas disagree on an entry.

**What could.** Only A and C knew. Once a change of voters has committed, the leader would have to poll a majority of the old ones, the removed one included, and save their testimony and new
witnesses in the log. So the order is not unsafe under every protocol. That one was not built: it is a new replicated rule, and the model of the seals has no changes of voters to check it with.
