# ZC9. Slow watchers did not take turns

- **Found by** a model acting as tester, with real processes.
- **How it showed.** Of 24 that each needed 20 MB, two had no position after 300 s, and another had six.
- **Cause.** The fix of [XA1](XA1.md) kept room for one waiting watcher, and the rest went to whoever asked first. All that had no position, or had been told to clear, ranked alike.
- **Fix.** Watchers that find no room queue for it, and each gets only what those ahead do not need. One that has not asked for a minute, or is being sent the whole map, keeps its place but no room.
- **Cost.** Joining the queue encodes one page, to estimate the need. A watcher whose estimate is over 64 MiB does not queue, and gets only room that nobody claims.
- **Test.** `TestNoSlowWatcherGetsAnotherTurnBeforeThoseThatWait`.
