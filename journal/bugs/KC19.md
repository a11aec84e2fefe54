# KC19. A starved cluster did not recover in time

- **Found by** a model, once, in seed 17401 of `TestChaos`, with ten clusters on three cores.
- **How it showed.** Seeds 17400 to 17409 were run again that way. 17401 passed, and 17402, 17403 and 17409 failed alike, the last before any fault. Status called replicas unreachable, since its calls timed out.
- **Cause.** The clusters served: in each failure's report, every store had been heard within 3 s. The status is taken in the test's own process, which also runs all ten clusters' clients, and most likely got too little of the cores to be answered in time. That process was not profiled.
- **Fix.** None, since no hang of a cluster was found. The test is unchanged.
- **Test.** `taskset -c 0-2 go test ./test -run 'TestChaos$' -parallel 10 -chaos-first 17400 -chaos-seeds 10`. `go run ./test/known KC19` starves only `quarry status`, by pausing it for a second at a time, and got that answer in four runs of four. Pauses of 200 ms did not, in one run.
