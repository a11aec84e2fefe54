# VF11: on a narrow link, `Scan` gives up on a page that is arriving

**Found by** a model acting as a tester.

**How it shows.** At 64 KB/s a page needs 6 s. After 10 s there is no region, and the replica "has stopped answering".

**Cause.** Only whole answers count as signs of life. The ping behind the page runs out after 5 s, and the call can also be moved to another replica.

**Open.** Counting the ping's time from the last bytes received brought one page of three. With `checkStall` counting from them too, the first case passed twice. But answers to pings then
pass for progress, so only the parts of an unfinished answer may count. That form has not been tested.

**Test.** The known case.
