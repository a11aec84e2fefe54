# KF25 and KF30: waits under TLS

**Found by** a model reading the project's records. **KF25 is counted under KB5 and TH1. KF30 is still open, and nothing has been tried beyond the remedies of [KB5](KB5.md).**

| ID | How it showed | What is known of the cause |
|---|---|---|
| KF25 | [`faults --secure`](../requests/bad-day.md) had heartbeats at 27 ms, and a lag of 9 s | Outside the graces, only its first two seconds were slow, when the clients connect. That is KB5. The lag is not TLS's: [`faults` has as much without it](../measuring/cost-of-version-7.md), in its takeovers, which is [TH1](TH1.md) |
| KF30 | [On a fleet](../measuring/separate-machines.md), delivery took 1.5 s while 3,000 subscribers connected | Handshakes take turns, one for each eight cores, so that those who are connected do not wait for them. More turns would bring KB5 back |

**Case.** `go run ./test/known KF30`, in which 2,000 subscribers waited 0.8 s. The waits are the real time that handshakes take on real cores. TH1 has its own.
