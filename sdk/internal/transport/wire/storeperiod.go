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

// TwoStoreReports is the time in which each of so many stores reports twice, so one that is silent for longer has
// missed a report. Silence is counted in whole seconds.
func TwoStoreReports(stores int) time.Duration {
	return 2 * (StoreReportPeriod(stores, false) + time.Second)
}
