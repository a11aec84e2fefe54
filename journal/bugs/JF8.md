# JF8: an old receipt was taken for the checkpoint

**Found by** a model acting as a tester, with real servers.

**How it showed.** A consumer's database went back, and it gave the receipt that it then had. The stream began at the later checkpoint, with no error.

**Cause.** Only the receipt's token was used.

**Fix.** The stream begins at its timestamp, or is refused as expired.

**Cost.** A consumer that keeps giving its first receipt gets repeats, and in time that refusal.

**Test.** `TestAStreamBeginsAtItsReceiptThoughALaterOneWasConfirmed`.
