# YC5

A second model, acting as a tester, found [YA4](YA4.md) by itself. That file has the cause, the outcome and the test.
