# PL23: under a steady load, some moves come late

**Found by** a model acting as a tester.

**How it shows.** A store stays hot, because the only taker just lacks room for its hot region. Minutes later that taker's load is measured 3% lower, and the region moves.

**Cause.** Room for load has one sharp limit, and each report is another chance to fall under it.

**Still open: no fix has been built.** Asking for more room once a move has been passed over was rejected on paper. It only moves the limit, and leaves a store hot that could be cooled.

**Case.** `TestPL23_ChanceInTheLoadMovesNothing`, in test/known/placement.
