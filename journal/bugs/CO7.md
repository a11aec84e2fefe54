# CO7, TI9: four of five might not go on after clean stops (one order is open)

**Found by** models acting as testers.

**How it showed.** E stops. A restarts. The other four stop, and A, B, C and E start. All stayed `recovering` until D started. Nothing was lost.
It was the same with a learner added after E's stop, or with E only slow to answer A's start, if all stopped before the next election (TI9).

| Cause | Fix |
|---|---|
| One seal that was not proved left each of the others a witness short | A sealed witness counts even if its own seal is not proved. Only a *named* witness must be, unless all the named ones vouch |
| At its fence A assumed that it had forgotten a later incarnation of whoever had not answered | A witness whose seal was proved inherits its own testimony, and adds its answerers' |
| Any change of membership voided every seal | Only a change of voters does |

[The rule](../clean-restarts.md) has the argument. It costs two optional fields, in a request and in the membership, which earlier releases ignore.
A replica of an earlier release that is stopped between its fence and the next election now leaves a seal that this release does not vouch for.

**Tests.** `TestSeedsWithAnyFourOfFiveAfterCleanStops` (27 of 60 seeds failed before) and `TestFourOfFiveComeBackThoughTheVotersChangedAfterTheFirstStop`.
For safety: the model, which now also checks that no fenced witness forgets a fence, and `TestAProvedWitnessInheritsWhatIsUnderWay`.

**Wrong guesses.** Inheriting only its own testimony, only the others', from too few of them, or without a proved seal: the model refutes each.
Inheriting the terms that the others were *asked for* fails too, since A's forgotten incarnation may have answered E's last round before they were asked it.

**What is left.** *Two* stop, the voters then change, and those two are among the four that come back. While there were other voters, later incarnations of both could have been fenced by
replicas that have since been removed, and neither of the other two would know. So with what replicas record today it is unsafe to go on. A change of voters would have to poll
the old ones once it has committed, and save their testimony in the log. That was not built. `go run ./test/known CO7` shows it, and is expected to fail.
