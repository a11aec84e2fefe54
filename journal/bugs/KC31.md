# KC31: timestamps stay ahead after most clocks jump

**Found by** a model reading the project's records.

**How it shows.** A lone voter's clock jumps 1,000 hours ahead, and is set right. Timestamps stay ahead.

**Cause.** Timestamps follow most voters' clocks, and never fall ([quorum time](../quorum-time.md)).

**Still open: no fix has been tried.**

**Case.** `TestKC31_TimestampsTellTheDateOnceTheClockIsSet`, in test/known/clocks.
