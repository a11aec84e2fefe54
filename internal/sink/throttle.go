package sink

import "time"

// throttle chooses the lengths of the requests that follow a 429. A limit on requests calls for long ones, a limit on
// bytes may never pass those, and the status does not say which it is. So once a length has been refused for as long as
// a webhook may be silent, it takes turns with ever shorter ones, until it has passed.
type throttle struct {
	// doubted is that length, or 0.
	doubted int
	// since is when the refusals began, and shorter is the length for the next short turn.
	since     time.Time
	shorter   int
	shortTurn bool
}

func (t *throttle) limit(full int) int {
	if t.shortTurn {
		return min(t.shorter, full)
	}
	return full
}

func (t *throttle) refused(changes, bytes int) {
	if t.since.IsZero() {
		t.since = time.Now()
	}
	if t.doubted == 0 && time.Since(t.since) > silence {
		t.doubted = bytes
	}
	if changes == 1 {
		t.shorter = 0
	} else if t.shortTurn || t.shorter == 0 {
		t.shorter = bytes / 2
	}
	t.shortTurn = !t.shortTurn && t.doubted != 0
}

func (t *throttle) taken(bytes int) {
	if bytes > t.doubted/2 && !t.shortTurn {
		t.doubted = 0
	}
	if *t = (throttle{doubted: t.doubted}); t.doubted != 0 {
		t.shorter = 2 * bytes
	}
}
