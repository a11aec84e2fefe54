# KC31: timestamps stay ahead after most clocks jump

**Found by** a model reading the project's records.

**How it shows.** A lone voter's clock jumps 1,000 hours ahead, and is set right. Timestamps stay ahead.

**Cause.** Timestamps follow most voters' clocks, and never fall ([quorum time](../consensus/quorum-time.md)).

**Why it stays.** A timestamp that was handed out ahead may be held by anyone, so none may follow below it. Nor can the jump be refused: after a restart it looks just like the time that the voters were down.

**Case.** `TestKC31_TimestampsTellTheDateOnceTheClockIsSet`, in test/known/clocks.
