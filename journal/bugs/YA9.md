# YA9. A second slow leader stays for ten minutes (open)

- **Found by** a model acting as tester, with real processes.
- **How it showed.** A slow leader handed over, and its links mended. Its successor turned as slow within a minute, and still led after 90 s.
- **Cause.** A voter that is quick once it has handed over [takes leading for the cause](../slow-leaders.md), so that an overloaded cluster does not pass the lead round. Two faults in a row give the same waits.
- **Fix.** Not tried. It needs a sign of load that covers cores, disks and packets alike.
- **Test.** `go run ./test/known YA9`.
