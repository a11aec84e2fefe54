# JK3: a frozen follower ended its leader

**Found by** a model acting as tester, on the programs of 53a99d6f.

**How it showed.** Under 1,000 reads a second, a hashistore leader gained a socket for each, and exited for want of files.

**Cause.** Each read asked every voter, and net/http goes on dialling after a request has ended.

**Fix.** `storehttp.KeptClient` has at most 256 connections, and both clients give a dial 10 s. hashistore asks each peer one question at a time, which all waiting reads share.

**Cost.** A read may wait for two round trips in place of one. Under load reads are quicker.

**Tests.** `TestTheStoreConforms/silence`, with `hashistore-ask-for-each-read`; `TestCallsToAFrozenStoreKeepFewDials`.
