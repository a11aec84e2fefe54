//go:build !linux && !darwin

package budget

import "time"

func cpuTimeOf(work func()) time.Duration {
	began := time.Now()
	work()
	return time.Since(began)
}
