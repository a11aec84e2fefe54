package sim

import "time"

const (
	// listedPerSecond is how many listed reports the ledgers may go through for samples, all together.
	listedPerSecond = 4_000_000
	// sampleBurst is how much of that may be saved up.
	sampleBurst = 2 * time.Second
)

// sampleBudget bounds the work of checking size answers. When the cluster falls behind, both the
// samples that wait and the reports that each must be held against grow with the delay. Unbounded,
// their product would keep the checks behind for good.
type sampleBudget struct {
	// listed is how many reports the ledgers last held.
	listed int
	// paidAt is when the work that has been allowed will have been earned.
	paidAt time.Duration
}

// take reports whether one more sample may be checked.
func (b *sampleBudget) take(now time.Duration) bool {
	cost := time.Duration(b.listed) * time.Second / listedPerSecond
	// What is left listed at a quiesce costs nothing to speak of, and its samples decide a limit.
	if b.paidAt > now && cost > time.Millisecond {
		return false
	}
	b.paidAt = max(b.paidAt, now-sampleBurst) + cost
	return true
}
