# SM8: small faults that are open

Models found these while testing v0.8.0. None has a case.

- The dashboard can show a subscriber as live beside 35 s of unread changes.
- It blamed TLS for a frozen replica, until [JU6](JO5-JU5-JU6.md) was fixed.
- `go mod tidy` failed in a copy of the examples `raftstore` and `node`, since a test imported the server's module. That test went with the code that they shared into `examples/pebbledb`, which is copied too.
- A feed server that was cut off while every replica moved never found them again. That is now [SM9](SM9.md).
- `TestTroubleStaysInItsOwnRange` once took 7.1 s against its 6, under heavy load. Under `-race`, two more tests fail on a third of a core.
