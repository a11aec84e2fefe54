package subscribers

import (
	"math/rand/v2"
	"time"

	"quarry.example/quarry/region"
)

// What one process samples, whatever its load. Either gives a 10-second window 200 samples or more
// beyond its p99.
const (
	arrivalsPerSecond = 4000
	lagsPerTick       = 20
	sampleTick        = 10 * time.Millisecond
	ticksPerStride    = 10
)

// arrivalSample is when one change reached one subscriber.
type arrivalSample struct {
	fingerprint uint64
	micros      int64
	weight      int
}

// lagSample is one subscriber's resolved timestamp at one moment.
type lagSample struct {
	resolved region.Timestamp
	micros   int64
	// safeMicros is since when a later timestamp has been safe. It starts as early as it can be, and
	// each write or outage that held the range back moves it on.
	safeMicros int64
	// readingMicros is since when the subscriber had wanted changes, and connected whether a server had answered.
	readingMicros int64
	connected     bool
	subscriber    int32
	cells         cells
}

// sampleArrival keeps this delivery, and draws the distance to the next that will be kept.
func (s *subscriber) sampleArrival(ts region.Timestamp, fingerprint uint64, now int64) {
	if connected := s.connectedMicros.Load(); connected != 0 && ts.Time().UnixMicro() >= connected && !s.untimed.Load() {
		s.arrivals = append(s.arrivals, arrivalSample{fingerprint: fingerprint, micros: now, weight: s.sampleWeight})
	}
	s.sampleWeight = int(s.group.stride.Load())
	s.untilSample = 1 + s.rng.IntN(2*s.sampleWeight-1)
}

// sample reads resolved timestamps on a timer, and keeps the stride in step with the load, until
// the drain.
func (g *Group) sample() {
	rng := rand.New(rand.NewPCG(g.config.Seed, 1))
	ticker := time.NewTicker(sampleTick)
	defer ticker.Stop()
	var before uint64
	for tick := 1; ; tick++ {
		select {
		case <-ticker.C:
		case <-g.draining.Done():
			return
		}
		for range min(lagsPerTick, len(g.subscribers)) {
			g.sampleLag(rng.IntN(len(g.subscribers)), time.Now().UnixMicro())
		}
		if tick%ticksPerStride == 0 {
			deliveries := g.Deliveries()
			perSecond := float64(deliveries-before) / (ticksPerStride * sampleTick).Seconds()
			g.stride.Store(1 + int64(perSecond/arrivalsPerSecond))
			before = deliveries
		}
	}
}

func (g *Group) sampleLag(index int, now int64) {
	s := g.subscribers[index]
	if reading := s.readingMicros.Load(); reading != 0 {
		resolved, connected := region.Timestamp(s.resolved.Load()), s.connectedMicros.Load()
		g.lags = append(g.lags, lagSample{
			resolved: resolved, micros: now, safeMicros: max(resolved.Time().UnixMicro(), connected),
			readingMicros: reading, connected: connected != 0, subscriber: int32(index),
		})
	}
}
