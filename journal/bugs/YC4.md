# YC4

A second model, acting as a tester, found [YA5](YA5.md) by itself. That file has the cause, the outcome and the test.
