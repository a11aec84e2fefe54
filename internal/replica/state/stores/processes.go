package stores

import (
	"slices"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// processes follows the processes that run stores. Each goes by a random number, its session.
//
// Feed servers follow whichever process answers at a store's address, and would miss the writes of any other. So a
// store has one process, and registering another fences the last: it gets no more timestamps, for any of its stores.
type processes struct {
	running map[uint64]*process
	// fenced has the store that each fenced session lost, and fencedOrder the last maxStores of those sessions, oldest first.
	fenced      map[uint64]uint64
	fencedOrder []uint64
	// forgetful says that a session which is in neither map may have had a store, and must be taken for fenced.
	forgetful bool
}

type process struct {
	stores []*store
	// folder is the one of them that keeps claims, or nil.
	folder *store
	// unproven says that one of them may not be proven.
	unproven bool
	// liveUntil is the uptime until which it counts as live.
	liveUntil int64
}

func newProcesses() processes {
	return processes{running: map[uint64]*process{}, fenced: map[uint64]uint64{}}
}

// process returns nil for a session that runs no store, and refuses one that may have been fenced.
func (p *processes) process(session uint64) (*process, error) {
	if lost, fenced := p.fenced[session]; fenced {
		return nil, errFenced(lost)
	}
	if p.running[session] == nil && p.forgetful && session != 0 {
		return nil, errFenced(0)
	}
	return p.running[session], nil
}

func errFenced(store uint64) error {
	if store == 0 {
		return refusal.Fenced.Because("this process runs no store in this cluster, and may have been replaced, so it must not write")
	}
	return refusal.Fenced.Because("another process has registered store %d, or it has been removed, so this one must stop writing", store)
}

// bind puts a store in the care of its session.
func (p *processes) bind(s *store) {
	if _, fenced := p.fenced[s.session]; fenced || s.session == 0 {
		return
	}
	if p.running[s.session] == nil {
		p.running[s.session] = new(process)
	}
	own := p.running[s.session]
	own.stores, own.unproven = append(own.stores, s), own.unproven || !s.proven
	if s.keepsClaims || s.replicated {
		own.folder = s
	}
}

// release takes a store from its process, which goes on with its others unless it is to be fenced.
func (p *processes) release(s *store, fence bool) {
	if own := p.running[s.session]; own != nil && fence {
		p.fence(s.session, s.id)
	} else if own != nil {
		if own.stores = slices.DeleteFunc(own.stores, func(other *store) bool { return other == s }); len(own.stores) == 0 {
			delete(p.running, s.session)
		}
	}
	s.session, s.proven = 0, false
}

func (p *processes) fence(session, lost uint64) {
	if len(p.fencedOrder) >= maxStores {
		delete(p.fenced, p.fencedOrder[0])
		p.fencedOrder, p.forgetful = p.fencedOrder[1:], true
	}
	// Its other stores must not pass it off as running once its fence has been forgotten.
	if own := p.running[session]; own != nil {
		for _, s := range own.stores {
			s.session = 0
		}
	}
	delete(p.running, session)
	p.fenced[session], p.fencedOrder = lost, append(p.fencedOrder, session)
}

// AdmitTimestamps runs before timestamps are handed out. The payload is their count, and perhaps a session and its
// mark. served is false if the mark is all that is taken: none were asked for, or the cluster is closed.
func (t *Table) AdmitTimestamps(at rules.Step, payload []byte) (served bool, err error) {
	d := wire.Decode(payload)
	count, session := d.Uint(), d.Uint()
	marked := d.More()
	own, err := t.process(session)
	if err != nil {
		return false, err
	}
	if marked {
		mark := region.Mark{Registration: d.Uint(), Saves: d.Uint()}
		rises := own != nil && own.folder != nil && mark.Compare(own.folder.mark) > 0
		if err := own.takeMark(mark); err != nil {
			return false, err
		}
		t.noteClaims(at, own.folder, rises, &d)
	}
	t.renew(own)
	switch {
	case t.gate.closed && marked:
		return false, nil
	case t.gate.closed:
		return false, refusal.ErrClosed
	case own != nil && own.unproven:
		t.prove(at, own)
	}
	return !marked || count > 0, nil
}

// renew notes a sign of life from a process, which may be nil.
func (t *Table) renew(own *process) {
	if own != nil {
		own.liveUntil = t.feeds.Uptime + lease
	}
}

func (t *Table) prove(at rules.Step, own *process) {
	own.unproven = false
	for _, s := range own.stores {
		if !s.proven {
			s.proven, s.bounded = true, s.bounded || !s.returned
			t.announce(at, s)
		}
	}
}

// takeMark takes only marks of the present registration. Two copies of a folder could go on from an earlier one.
func (p *process) takeMark(mark region.Mark) error {
	switch {
	case p == nil || p.folder == nil:
		return refusal.Invalid.Because("only a session that has registered a folder has marks to give")
	case mark == region.Mark{}:
	case mark.Registration != p.folder.registration:
		return refusal.Invalid.Because("the mark %v does not start with %d, the number of store %d's registration", mark, p.folder.registration, p.folder.id)
	case mark.Compare(p.folder.mark) > 0:
		// Without claims, the word that a store is vacant lasts until its next report.
		p.folder.mark, p.folder.vacant = mark, p.folder.vacant && p.folder.replicated
	}
	return nil
}
