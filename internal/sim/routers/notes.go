package routers

import (
	"sync"
	"time"

	"quarry.example/quarry/server/internal/sim/ledger"
	"quarry.example/quarry/server/internal/sim/truth"
)

// pageItems is how many calls and sightings fill a page of notes. Notes pile up while a store host is
// away, and copying them all in one step would hold up the collector, and with it every goroutine.
const pageItems = 4096

// notes is a page of what a router's calls returned.
type notes struct {
	calls []call
	// sightings holds those of all calls, in order.
	sightings []truth.Sighting
	gaps      []truth.Gap
	grants    []truth.Grant
	samples   []ledger.Sample
	wrong     []string
	failure   error // the last
	// checkedCalls and checkedSightings count the first ones, which are done with.
	checkedCalls, checkedSightings int
}

// call is a call that has ended, or a stretch of a scan.
type call struct {
	due, sent, ended time.Duration
	// position is that of a size answer.
	position uint64
	// weight is the number of keys looked up or timestamps asked for, 0 for a stretch of a scan, and otherwise 1.
	weight, sightings int32
	failed            bool
}

var sparePages = sync.Pool{New: func() any { return new(notes) }}

func (n *notes) recycle() {
	*n = notes{calls: n.calls[:0], sightings: n.sightings[:0]}
	sparePages.Put(n)
}

// pages are notes in order.
type pages []*notes

// open returns a last page that has room.
func (p *pages) open() *notes {
	if last := len(*p) - 1; last < 0 || len((*p)[last].calls)+len((*p)[last].sightings) >= pageItems {
		*p = append(*p, sparePages.Get().(*notes))
	}
	return (*p)[len(*p)-1]
}
