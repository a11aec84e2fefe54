# KN6. Greetings that a relay had held could revive an old membership

- **Found by** a model reading the project's records, and shown in the simulation.
- **How it showed.** A blank machine joins only a cluster that is new, or has had a majority since it first greeted that machine. A proxy that kept two greetings, or one from the founding, and handed them to a later machine at that address, passed for both.
  With one old disk and one voter that missed a replacement, the old members then served.
- **Cause.** Nothing in a greeting showed that it was made after the process that got it had started. The clocks of a dialler's different processes were also compared with each other.
- **Fix.** Every reply to a greeting has always had the process's random incarnation. A greeting now repeats the last that its sender heard, and counts only if that is the recipient's own. A clock names its process.
- **Tried.** On paper: having the recipient speak first, which v0.8.0 could not answer; and refusing greetings without the field, which would keep a cluster of v0.8.0 from replacing a dead member before its upgrade. So a greeting that v0.8.0 made is judged as before.
- **Cost.** A blank machine refuses one more greeting, so founding and joining take about 20 ms longer.
- **Test.** `TestGreetingsThatARelayHeldGiveABlankMachineNoOutdatedID`.

## A weakness that the new timing showed

The extra greeting moved the simulation's draws, and `TestANetworkThatKeepsStoppingAndReordersStopsCausingElections` met [its known failure](KB21-T3-T7.md). A leader learned that an outage was over only from a late answer to a heartbeat, which its own pre-vote could overtake.
A leader that stepped down for a silence, and is itself the next to be elected, now takes that as the silence's end. With stops of 1.5 s, 3 seeds of 300 failed before, and none after.
