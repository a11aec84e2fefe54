# QU3. An empty process at an old address completed an old membership

- **Found by** a model acting as tester, with real processes.
- **How it showed.** Member 2 was replaced while 3 was down. After a crash of all, 1 started on an old copy, beside 3 and an empty process at 2's address. The three served, and acknowledged writes were lost.
- **Cause.** The empty process took the removed ID, and its answer made the old voters complete. None of the three folders knew better.
- **Fix.** The [member file](../consensus/member-file.md) of either machine tells of the change. And when only half of the disks are whole, one must be current or vouched for, which ends the case of two voters without any file.
- **Cost.** An even number of voters that all crash, and lose half of their disks, need a vouch. The bug remains among three if both files are lost too, where no fix is possible that lets a crash of all with one lost disk go on by itself.
- **Test.** `TestAnEmptyProcessAtAnOldAddressCompletesNoOldMembership`, `TestSeedsWithGrowthAndShrinking`.

## What no rule can tell apart

In one history, 1, 2 and 3 crash, and 2's machine is replaced by an empty one: a majority is intact, and must serve. In the other, 3 stops, 1's machine is copied, 2 is replaced by 4, writes follow, and all crash. 1 returns as its copy, 2's address as an empty machine, and 4 is out of reach: they must not.
The three hold the same files and exchange the same messages in both.

## A second reading

Another model tried to break the argument, on paper. It holds. No running process has any trace of the change, and requiring the absent member's knowledge of it would forbid replacing one while another is down. Refusing both histories is safe, at the price of a vouch after every crash of all that loses a machine.

## Since v0.8.0

A blank machine [joins only a cluster that serves](../consensus/member-file.md#a-machine-that-is-put-back-or-emptied-whole), at that price. `TestAnEmptyProcessAtAnOldAddressCompletesNoOldMembership` now runs among three without files too. What is left takes two machines that are put back whole.
