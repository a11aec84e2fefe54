# QU5. A change that never committed held its proposer out

- **Found by** a model acting as tester, with real processes.
- **How it showed.** The leader of five logged a removal and crashed, as did one more. It could not recover beside the three that served.
- **Cause.** Recovery needs enough answers in every membership that may yet count, and took the one in its own log for such.
- **Fix.** Each answer carries the term of its last committed entry. A change in a log that ends in an earlier term either precedes that entry, and is then known as committed, or can never commit.
- **Cost.** One more field in an answer. An earlier release sends none, which rules nothing out.
- **Test.** `TestAChangeThatCanNoLongerCommitHoldsNobodyOut`.
