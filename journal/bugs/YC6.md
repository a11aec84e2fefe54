# YC6

A second model, acting as a tester, found [YA2](YA2.md) by itself. That file has the cause, the outcome and the test.
