# NR6: a survey did not name a region that was stuck in a swap

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A region of two peers lost its newcomer. Nobody served it, and no survey said so.
- **Cause:** The fix of [WS4](WS4.md) counted a majority of the old and new peers together. It also believed a follower that still heard a leader without a majority.
- **Fix:** A copy names the two peers of its swap, and needs a majority without each. A copy that says it has a leader does not count if another, at the same epoch, shows that too few of the peers' stores are left. That changes only what a survey prints.
- **Test:** `TestKeysThatCanElectNoLeaderAreNamedAndKept`, in internal/replica/plan.
- **Then `quarry status` did not name it either.** The map shows both halves of a swap as one list, of which a majority was up. [The kit](../placement/storekit.md) now gives the swapping peers of a leaderless copy as its `Takers`, so a survey is due once one of them is given up. `TestStorekitHasStatusNameARegionThatIsStuckInASwap` scripts the copy. It was also seen once on real Raft stores, by killing the newcomer as the map showed three peers.
