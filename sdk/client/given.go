package client

import (
	"sync/atomic"

	"quarry.example/quarry/region"
)

// given has the last timestamps that the client has passed on from its cluster. A caller that hands one back need not name that cluster.
// A range of them would not do, since a lost cluster's may lie within it.
type given struct {
	last  [256]atomic.Uint64
	count atomic.Uint64
	// foreign is the last that a caller has brought from elsewhere. One that keeps trying it must not pass by chance.
	foreign atomic.Uint64
}

func (g *given) note(ts region.Timestamp) {
	const length = uint64(len(g.last))
	if ts != 0 && g.last[g.count.Load()%length].Load() != uint64(ts) {
		g.last[g.count.Add(1)%length].Store(uint64(ts))
	}
}

// noteCheckpoints leaves out those with contents, which may be any cluster's.
func (g *given) noteCheckpoints(s NamedSubscription) {
	if !s.WithContents {
		g.note(s.Checkpoint)
	}
	for _, p := range s.Parts {
		if p.FencingToken != 0 && !p.WithContents {
			g.note(p.Checkpoint)
		}
	}
}

// recognize says whether a caller's timestamp is one of them, and remembers it if not.
func (g *given) recognize(ts region.Timestamp) bool {
	for i := range g.last {
		if g.last[i].Load() == uint64(ts) {
			return uint64(ts) != g.foreign.Load()
		}
	}
	g.foreign.Store(uint64(ts))
	return false
}
