package history

import (
	"time"

	"quarry.example/quarry/region"
)

const (
	// Grain is about a second. A window's ends are multiples of it where they can be. Readers that are near
	// each other in time then ask the same questions.
	Grain        = region.Timestamp(1 << 28)
	longestReach = region.Timestamp(1 << 63)
	// goodPace is how many times faster than it was written history should be read.
	goodPace = 4
	// A window that is read less than betterPace times as fast as the last shows that longer ones gain little.
	betterPace = 1.2
	// A reader that would take over slowWindow for a usual window's bytes gets one part in slowShare of them.
	slowWindow, slowShare = 10 * time.Second, 16
	// firstBytes is the most that a first window gives before it is cut.
	firstBytes = 4 << 20
	// Once it has given heavyBytes it is cut to one part in heavyShare, however slow the stores seem. One may only have been away.
	heavyBytes, heavyShare = 16 << 20, 8
)

// Windows chooses the stretches of time in which a session reads history. Each is read in key order, and resolved
// only at its end, which speaks for short ones. But a store looks at each of its regions for every window, however
// few have changed. So windows are kept short only while that does not cost the good pace.
type Windows struct {
	// reach is the longest window, a power of two. The first is as long as it can be, in case little has changed, and is cut short if not.
	reach region.Timestamp
	// Given is what this one has given at that length, and waited how long the stores have taken over it.
	Given  int
	Waited time.Duration
	// It began at began, and has given earlier bytes besides.
	began   time.Time
	earlier int
	// lastPace is that of the window before.
	lastPace float64
}

// NewWindows returns those of a session that has read none.
func NewWindows() Windows { return Windows{reach: longestReach} }

// BeginWindow returns the end of the one that follows floor.
func (w *Windows) BeginWindow(floor, through region.Timestamp) region.Timestamp {
	w.Given, w.Waited, w.began, w.earlier = 0, 0, time.Now(), 0
	return min(through, w.reachEnd(floor))
}

// reachEnd returns the first multiple of reach after floor.
func (w *Windows) reachEnd(floor region.Timestamp) region.Timestamp { return floor | (w.reach - 1) + 1 }

func (w *Windows) pace(floor, through region.Timestamp) float64 {
	return through.Time().Sub(floor.Time()).Seconds() / max(w.Waited, time.Microsecond).Seconds()
}

// fit returns how much a window should give this reader, who has no resolved timestamp until its end.
func (w *Windows) fit(bytes int) int {
	if (time.Since(w.began)-w.Waited).Seconds()*float64(bytes) > slowWindow.Seconds()*float64(w.earlier+w.Given) {
		return bytes / slowShare
	}
	return bytes
}

// ShortenWindow halves one that has given what fits, and returns its end. What has been given of the later half is given again.
func (w *Windows) ShortenWindow(floor, through region.Timestamp, usual int) region.Timestamp {
	bytes, first := w.fit(usual), w.reach == longestReach
	if first {
		bytes = min(bytes, firstBytes)
	}
	slow := w.pace(floor, through) < 2*goodPace
	if w.Given < bytes || slow && (!first || w.Given < heavyBytes) {
		return through
	}
	// Each halving repeats what was given, and a reader that is restarted meanwhile has gained nothing. Each doubling gives it a resolved timestamp.
	if first {
		w.reach = w.shortest(floor)
	}
	for slow && w.reach > max(Grain, (through-floor)/heavyShare) {
		w.reach /= 2
	}
	for w.earlier, w.Given = w.earlier+w.Given-bytes/4, bytes/4; w.reach > Grain && (w.reachEnd(floor) >= through || w.reach >= through-floor); {
		w.reach /= 2
	}
	return min(through, w.reachEnd(floor))
}

// shortest returns the least reach that keeps twice the good pace, if each window takes the stores as long as this one has.
func (w *Windows) shortest(floor region.Timestamp) region.Timestamp {
	reach := Grain
	for w.pace(floor, floor+reach) < 2*goodPace {
		reach *= 2
	}
	return reach
}

// EndWindow doubles the next, if this one has given little, or if that may bring the good pace.
func (w *Windows) EndWindow(floor, through region.Timestamp, bytes int) {
	pace := w.pace(floor, through)
	if (w.Given < w.fit(bytes)/4 || pace < goodPace && pace > betterPace*w.lastPace) && w.reach < longestReach {
		w.reach *= 2
	}
	w.lastPace = pace
}
