# KF19: reports are slow to go round gateways that are cut off

**Found by** a model reading the project's records, and shown by one acting as tester.

**How it shows.** Eight gateways are cut off one by one, and come back. When all are then cut at once, heartbeats take over 5 s to reach the leader.

**Cause.** The client tried in turn each gateway that had ever answered, with a patience that the earlier cuts had doubled.

**Fix.** Once a call's gateway is silent, the client pings all the others to which it is connected. Those that are cut off too are then passed over together.

**Cost.** One ping at a time on each of those connections, while a call is stalled. The patience stays, since it keeps moves from feeding an overload. So the tester's case took 0.7 to 2.6 s, where it had taken 5 to 9.2.

**Test.** `TestGatewaysThatAreCutOffTogetherAreLeftTogether`.
