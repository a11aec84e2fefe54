package health

import "slices"

// firstElectionProblems names a replicated store that came back from a restore, and is down. It may have writes that the
// other peers' folders lack, so they elect no first leader without it.
func firstElectionProblems(stores []Store) []Problem {
	at := slices.IndexFunc(stores, func(s Store) bool { return s.Restored && s.Replicated && s.Down && !s.Awaited && !s.Removed })
	if at < 0 {
		return nil
	}
	return []Problem{Stores.problem("Store %d is down, and any of its regions that has had no leader since the restore waits for it. "+
		"Start it, or if it is gone for good, run `quarry store remove %[1]d --give-up-keys`.", stores[at].ID)}
}
