package wire

import "time"

// StoreReportPeriod is how often each of so many stores is told to report on itself. All together send a hundred
// reports a second, or five times as many while orders are pending.
func StoreReportPeriod(stores int, ordersPending bool) time.Duration {
	period := time.Duration(stores) * 10 * time.Millisecond
	if ordersPending {
		period /= 5
	}
	return min(max(period, 250*time.Millisecond), 10*time.Second)
}
