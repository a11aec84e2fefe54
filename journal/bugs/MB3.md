# MB3. Recovery never ended beside a disk that took over 2 s a sync

- **Found by** a model acting as tester, with real processes.
- **How it showed.** With one such disk of three, a cluster that had crashed or was new got no leader. That is one way to get the symptom of KC16, whose own run was never traced.
- **Cause.** An attempt was given up after 2 s, and answers to it were dropped. Each attempt needs a new term synced, so the slow answer was always late.
- **Fix.** A new attempt still begins after 2 s, since whoever is awaited may be dead. But late answers count for the last 32 attempts, and the first to complete its round goes on. The proof assumes nothing about time. A timeout that doubles was rejected, since it would slow the recovery after a long outage.
- **Cost.** None. The slow disk is still waited for, several syncs long.
- **Test.** `TestRecoveryEndsBesideAVerySlowDisk`.
