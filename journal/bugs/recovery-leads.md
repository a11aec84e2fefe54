# Leads around forced recoveries

Models that acted as testers saw each of these once. None gave a wrong answer, and none was repeated.

| Lead | What is known |
|---|---|
| `examples/node` exited with "the log has not reached the position in this write's ID" | By its log it was starting while a forced recovery lost writes, and its call ran out of time. A write that may have been saved keeps its ID, and waits for the log. It served once it was started again |
| A store that was paused through a forced recovery, which lost its registration, did not get back into the map | Its log was not kept. The case then passed 22 of 22 runs |
| A new subscriber got no resolved timestamp in 30 s, with lossy recoveries beside example nodes | About 90 other replicas shared its five cores. The seed passed twice on lighter load, and missed another limit when it was starved on purpose. That starvation was the cause is not proved |
