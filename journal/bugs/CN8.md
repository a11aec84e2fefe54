# CN8: `planner set` saved what nobody had typed

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** With `max-lost = 100` in one planner's file, `planner set --rate 50` lifted that brake for all.

**Cause.** The command shares its flags with `rebalance`.

**Fix.** It takes none of them from a file or the environment, and says so: see [settings.md](../operating/settings.md).

**Cost.** Its settings must be typed.

**Test.** `TestAPlannersFileIsNotSavedForAll`.
