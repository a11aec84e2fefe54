# CI3: a fleet's test had no answer to its last scan

`TestAFleetSlowsItsOwnServers` failed once at c21c0cb8. Its last scan had no answer for 10 s, from a bare majority whose syncs took up to 0.6 s. Twelve starved runs then passed, so it has no case.
It is not traced, and has [happened before](../checking/ci.md#the-simulators-tests-on-a-busy-machine). CI now keeps its binaries off the disk, which only makes slow syncs rarer.
