package probe

import (
	"cmp"
	"time"

	"quarry.example/quarry/api/quarryv1"
)

// syncWindowSeconds is as long as Prometheus's default interval, so that no sync goes unseen.
const syncWindowSeconds = 60

// RecentSyncs returns how long a replica's writes of its log took in the last minute, with their syncs.
func RecentSyncs(status *quarryv1.StatusResponse) (mean, slowest time.Duration) {
	var count, total int64
	// They are dated by the replica's own clock.
	since := cmp.Or(status.GetTimeMillis()+status.GetClockErrorMillis(), time.Now().UnixMilli())/1000 - syncWindowSeconds
	for _, second := range status.GetSlowestSyncs() {
		if second.GetUnixSeconds() >= since {
			count, total = count+second.GetCount(), total+second.GetTotalMicros()
			slowest = max(slowest, time.Duration(second.GetMicros())*time.Microsecond)
		}
	}
	return time.Duration(total/max(count, 1)) * time.Microsecond, slowest
}
