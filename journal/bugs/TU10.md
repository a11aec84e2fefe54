# TU10: a wide subscriber in history fell ever further behind

**Open.** A model acting as a tester found it in random runs. 94ca7c1 has it too.

**How it showed.** Each `History` call took up to 600 ms, and 6 MB a second were written in values of up to 8 MiB. Restarts of feed servers threw a wide subscriber into history. It fell over 160 s behind,
and still crawled once all faults and writes had stopped. Nothing wrong was delivered. That was 3 of 3 runs. Without the standing delay it caught up in 0.13 s.

**Cause.** A window of history is halved each time that it has given half the memory for pages, 9 MiB at `--memory 512MiB`, down to 1 s. Each window costs a call for every region, and one store's
are made in turn. With four regions a store and 300 ms a call, 10 s of history at 6 MB a second took 20 to 26 s. With the default memory it was one window, and took 5 to 7 s.
Long values were a wrong guess: those of 100 KiB were the slowest. `TestTU10_` in test/known/capture shows it.

**Fixed in part.** `quarry lag` blamed the subscriber, because a moment without credit set its state for the rest of a window. Each step now sets it again:
`TestLagDoesNotBlameASubscriberThatWaitsForHistory` in internal/feed/server.

**Not built.** Keeping a window at least as long as its visit takes. Where the stores or the subscriber are simply slower than the writes, windows would then grow without end, and nothing be resolved on the way.
