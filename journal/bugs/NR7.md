# NR7: a late store of v0.6.0 gets in though the old cluster has removed it

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** As [NR4](NR4.md), with a store that still runs v0.6.0.
- **Cause:** After the naming, only the store itself asks the old replicas.
- **State:** Open. Refusing every late store that has not asked was turned down: no store of that release could then be named before it starts. The replicas would have to ask for it, which was not built. The case is in `test/known/restores`.
