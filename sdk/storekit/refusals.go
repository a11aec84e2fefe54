package storekit

import (
	"log/slog"
	"sync"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// refusals has the regions whose last report the map has refused. It is safe for concurrent use.
type refusals struct {
	logger  *slog.Logger
	mu      sync.Mutex
	regions map[uint64]refusal
}

type refusal struct {
	cause error
	// heartbeats have fallen due since the map last saved a report.
	heartbeats int
}

// lasts says that a heartbeat has not got in either. Other reports can be overtaken, or come from a leader that has just been deposed.
func (r refusal) lasts() bool { return r.heartbeats > 1 }

func (r *refusals) note(answers []client.Answer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, a := range answers {
		if a.Verdict == region.Invalid {
			r.logger.Warn("the map refuses a region", "region", a.Tag, "cause", a.Err)
		}
		if a.Verdict == region.Saved {
			delete(r.regions, a.Tag)
		} else if a.Err != nil {
			r.regions[a.Tag] = refusal{a.Err, r.regions[a.Tag].heartbeats}
		}
	}
}

// age goes with each heartbeat, and is given the regions that the store leads.
func (r *refusals) age(led map[uint64]region.Range) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, refused := range r.regions {
		refused.heartbeats++
		r.regions[id] = refused
		if keys, leads := led[id]; !leads {
			delete(r.regions, id)
		} else if refused.heartbeats == 2 {
			r.logger.Warn("the map keeps refusing a region", "region", id, "from", string(keys.Start), "to", string(keys.End), "cause", refused.cause)
		}
	}
}

func (r *refusals) anyLasts() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, refused := range r.regions {
		if refused.lasts() {
			return true
		}
	}
	return false
}
