package wire

import (
	"time"

	"quarry.example/quarry/api/quarryv1"
)

// ClockOffset returns by how much at least the cluster's time is ahead of the clock by which a status arrived, or 0 if that does not say.
func ClockOffset(status *quarryv1.StatusResponse, arrived time.Time) time.Duration {
	if status.GetTimeMillis() == 0 {
		return 0
	}
	return time.UnixMilli(status.GetTimeMillis()).Sub(arrived)
}
