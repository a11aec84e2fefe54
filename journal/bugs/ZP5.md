# ZP5: a plan said nothing of regions that status said broke a rule

**Found by** a model that compared the planner with the judge of rules, on 3,000 seeded layouts.

**How it showed.** Status sent the operator to `quarry rebalance`, which had neither a move nor an obstacle for the region. That was so in 1,091 of 12,000 plans, all for a wrong leader or for peers that were not spread. No plan moved a region for a rule that it met.

**Cause.** Status, metrics and `rule list` ask `placement.Judge`. The planner asked only what the working stores could improve, so a rule whose stores were cordoned, draining or missing seemed met.

**Fix.** A plan ends by asking the judge about each region that it says nothing else of, and gives those that break a rule an obstacle.

**Cost.** One more pass over the regions in each plan, if any rule is saved.

**Left as it was.** `rule set`, `rule drop` and `store drain` ask whether stores could meet a rule, and not whether a region does. They share the judge's index of rules, and a drain its measure of spread.

**Test.** `TestAPlanHasTheVerdictOfTheJudgeOfRules`.
