package dashboard

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"quarry.example/quarry/server/internal/ops/survey"
)

const (
	// maxStoreSilence is three of the usual heartbeat periods.
	maxStoreSilence = 30 * time.Second
	// maxMapSilence is how long all stores together may be silent, in a map of at least busyMapRegions.
	// A smaller map may have no heartbeat due in that time.
	maxMapSilence  = 3 * time.Second
	busyMapRegions = 100
	// maxFeedLag is about ten times a working feed's lag.
	maxFeedLag = 3 * time.Second
)

// problems lists, in sentences, all that keeps the cluster from being called healthy. What could not
// be checked is a problem too.
func (seen observation) problems() []string {
	problems := append([]string{}, replicaProblems(seen.replicas)...)
	leader, led := seen.replicas.Leader()
	if !led {
		return slices.Insert(problems, 0, "No replica leads, so nothing can be saved or read.")
	}
	if leader.Status.GetGaps() > 0 && leader.Status.GetRegions() > 0 {
		problems = append(problems, "The map has a gap: some keys are in no region.")
	}
	if seen.storesErr != nil {
		problems = append(problems, fmt.Sprintf("The stores' state is unknown: %v.", seen.storesErr))
	}
	if seen.feedsErr != nil {
		problems = append(problems, fmt.Sprintf("The feed servers' state is unknown: %v.", seen.feedsErr))
	}
	return slices.Concat(problems, storeProblems(seen.storeSilences, leader.Status.GetRegions()), feedProblems(seen.feeds))
}

func replicaProblems(replicas survey.Replicas) (problems []string) {
	for _, r := range replicas {
		switch {
		case !r.Status.GetServing():
			problems = append(problems, fmt.Sprintf("Replica %s is %s.", r.Address, r.State()))
		case !r.Status.GetIndexReady():
			problems = append(problems, fmt.Sprintf("Replica %s is building its size index.", r.Address))
		case r.Status.GetStuck() || r.Status.GetBehind():
			problems = append(problems, fmt.Sprintf("Replica %s is slow to answer reads.", r.Address))
		}
	}
	return problems
}

func storeProblems(silences map[uint64]time.Duration, regions uint64) []string {
	if len(silences) == 0 {
		return nil
	}
	shortest := slices.Min(slices.Collect(maps.Values(silences)))
	if shortest > maxStoreSilence || shortest > maxMapSilence && regions >= busyMapRegions {
		return []string{fmt.Sprintf("No store has reported for %v.", shortest.Truncate(time.Second))}
	}
	var silent []uint64
	for store, silence := range silences {
		if silence > maxStoreSilence {
			silent = append(silent, store)
		}
	}
	if len(silent) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("Silent for over %v: %d of %d stores, starting with store %d.", maxStoreSilence, len(silent), len(silences), slices.Min(silent))}
}

func feedProblems(feeds []survey.Feed) (problems []string) {
	for _, feed := range feeds {
		lag, known := feed.Behind()
		switch {
		case feed.Err != nil:
			problems = append(problems, fmt.Sprintf("Feed server %s is unreachable.", feed.Address))
		case feed.Lag.GetStatus().GetGivingWay():
			problems = append(problems, fmt.Sprintf("Feed server %s is stuck or cut off, and gives way to the others.", feed.Address))
		case !known:
			problems = append(problems, fmt.Sprintf("Feed server %s has not yet heard from every store.", feed.Address))
		case lag > maxFeedLag:
			problems = append(problems, fmt.Sprintf("Feed server %s is %v behind.", feed.Address, lag.Truncate(time.Second)))
		}
	}
	return problems
}
