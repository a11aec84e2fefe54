# NA4: the write that finds Kafka's loss stays ahead of what is sent again

**Found by** a model acting as a tester, on the later fixes to the sinks.

**How it showed.** A partition lost `a=1`. The sink wrote `a=2`, noticed the loss by its offset, aborted it, and sent both again. A reader that takes aborted records dropped `a=1`.

**Cause.** The client connects again by itself, so nothing looks at the topic before that write.

**Fix.** **Open.** Readers with `read_committed` are not affected. Asking for the partitions' ends before each transaction would narrow it, but not close it. No fix was tried.

**Cost.** None.

**Test.** `go run ./test/known NA4`.
