# Two servers that could not reach each other passed a slow read back and forth

**Found by** a model acting as a tester. The last release has it too.

**How it showed.** With two feed servers apart, contents and history never came from a store whose read took 1.5 s (TU7). A subscriber that waited for a failing `History` expired after one window of retention (TU8).

**Cause.** Each server took itself for cut off, and sent away whoever got no further for 1 s. That ended the scan, and came before the 2 s after which retention waits.

**Fix.** A server that has lost only its peers keeps a reader whose keys are live there. One that is cut off has retention wait for a session at once.

**Cost.** A server that has lost its peers, and hears a store but cannot dial it again, now keeps that store's readers waiting.

**Left.** A subscriber whose range is also held is still passed back and forth, so slow history never comes: `TestTU8_` in test/known/capture. By the code, retention may move between two of its sessions.

**Tests.** `apart_internal_test.go` in internal/feed/server.
