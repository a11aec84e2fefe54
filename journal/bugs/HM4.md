# HM4: on a quiet cluster, a store that has made wide merges stays refused

**Found by** a model acting as tester, with real processes. **Still open,** and in v0.8.0 too.

**How it shows.** A store at its limit follows the refusal's advice, and merges a million regions in groups of 1,000. It is still refused 40 s later. With groups of 10 it is accepted at once.

**Cause.** A wide merge leaves a debt of spans to sweep, and its store is refunded only once the whole debt is paid. An entry pays at most 256, however much time has passed.
So a million take 3,900 entries: 9 s on a busy cluster, and about an hour at one entry a second.

**Why it was not fixed.** The plain fix lets an entry pay for all the time since the last. But paying sweeps, within the entry, whatever the background has not. The merge's own entry would then sweep 96,000 spans after a quiet second,
and so would any entry that is replayed or applied late. That is the stall which the debt exists to prevent. This was found by reading, and not run.
A leader could instead write empty entries while there is a debt, which changes no rule. That is the next thing to try.

**Case.** `go run ./test/known HM4`. It drives the tree alone, by the log's time.
