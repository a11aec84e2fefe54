# A store that died while starting was never replaced

## Found by

A model acting as a tester.

## How it showed

A store's disk failed, and its process was started again and failed after it had registered. The planner left its regions a copy short for good.

## Cause

Registering clears whether a store takes orders, and the silence of one that takes none means nothing.

## Fix and cost

A store that is down is listed as taking orders if its last report said so.

## Test

`TestAStoreThatDiesBeforeItsFirstReportIsStillExpectedToReport`.
