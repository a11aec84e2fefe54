# RC2: only eight wide reports of an entry were logged

**Found by** a model acting as a tester.

**How it showed.** Of 20 reports in one message, each of which replaced 16 regions, 8 were logged. The runbook says that each is.

**Cause.** The list of an entry's mass evictions ended at eight.

**Fix.** It has no such end. Each line takes 16 regions, and a store's growth is limited, which bounds the log.

**Cost.** One line for each such report, written after the entry is applied.

**Tests.** `TestEveryWideReportOfAnEntryIsLogged`.
