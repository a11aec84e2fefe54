# T11: the dashboard's test of a frozen relay failed now and then

**Found by** CI: "rates of 172, 307, 298", where each must be over 200.

**Cause.** The test was wrong. The simulated stores begin their heartbeats a second after they are ready. The script froze the relay once the rate was above zero, and its first
reading was the one then on the page: from before the fault, and of a second in which the stores had only begun. The figure was true. It takes a browser that starts within that second.

**Fix.** The script waits for the steady rate before the fault. The limit, and the number of readings, are the same.

**Test.** With the load's start put off to 4 s, so that the browser is always there first, the old script failed 3 runs of 5 and the new one none of 8.
