package storehost

import (
	"github.com/tidwall/btree"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

// mover moves regions to other stores: at once within the host, and by a handover to another host.
type mover struct {
	run       *runner
	client    *client.Client
	peers     *peers
	keys      *keyspace.Map
	batches   *batchWriter
	history   *history
	stores    *storeSet
	regions   *regionSet
	writes    *writeSet
	feeds     *feeds
	topology  *topology
	hostIndex int

	offers   *courier[*simpb.SimOffer, reply]
	arrivals *courier[*simpb.SimArrival, *simpb.SimAdoption]

	// leaving holds the handovers by region, and queued those of them that have yet to begin.
	leaving map[table.Handle]*move
	queued  []*move
	// unsettled holds, by receiving host, the numbers of those that might be sent again after a restart.
	unsettled  map[int]*btree.Set[uint64]
	lastNumber uint64
}

// move is one region's move to another store.
type move struct {
	// to names the store. For a merge that is 0 until the map has shown who leads the right neighbour.
	to *simpb.SimHandover
	// takeover lets the region leave a stopped store.
	takeover bool
	// onEnd are called in order, under the lock, unless the host closes first.
	onEnd []func(moveResult)

	// The rest is set only for a handover.
	row  *table.Row
	keys region.Range
	// copied is the timestamp up to which the receiver has all of the history.
	copied region.Timestamp
	// released says that the sender's feed no longer covers the region.
	released bool
}

// moveResult has an error if the region stayed, and the receiver's answer if it went to another host.
type moveResult struct {
	err     error
	adopted *simpb.SimAdoption
}

func moveTo(store uint64) *move { return &move{to: &simpb.SimHandover{Store: store}} }

// then adds a function to call when the move ends.
func (mv *move) then(do func(moveResult)) *move {
	mv.onEnd = append(mv.onEnd, do)
	return mv
}

func (mv *move) end(result moveResult) {
	for _, do := range mv.onEnd {
		do(result)
	}
}

// start begins to move a settled region. Within the host, the move ends before start returns.
func (m *mover) start(row *table.Row, mv *move) {
	switch to := m.stores.byID[mv.to.GetStore()]; {
	case to == nil:
		m.startHandover(row, mv)
	case !to.live() || to.draining || to == m.regions.leaderOf(row):
		mv.end(moveResult{err: refusal.Unavailable.Because("store %d is stopped or draining, or leads the region already", to.id)})
	default:
		m.topology.move(row, to)
		mv.end(moveResult{})
	}
}

// handoverOf returns a region's handover, or nil.
func (m *mover) handoverOf(row *table.Row) *move { return m.leaving[row.Handle()] }

// released reports whether a region's feed is another host's by now. So it is for a handover that
// an earlier incarnation began, even before that is resumed.
func (m *mover) released(row *table.Row) bool {
	mv := m.handoverOf(row)
	return row.State == table.Frozen && (mv == nil || mv.released)
}
