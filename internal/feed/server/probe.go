package server

import (
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/region"
)

// probe says how far a range is resolved here, once that is past a timestamp. Subscribers compare servers by it.
type probe struct {
	span            *span
	after, resolved region.Timestamp
	answered        time.Time
	told            bool
	release         func()
}

func (s *Server) newProbe(request *quarryv1.SubscribeRequest, from *sender) (*probe, error) {
	if request.GetAsksPass() || request.GetLeft() {
		return s.passes.deal(request, from)
	}
	// A full link makes the other servers late before this one, and their subscribers would come and fill it more.
	if s.uplink.isFull() {
		return nil, merge.ErrFullLink
	}
	if request.GetMerges() && !s.source.reachesEveryShard() {
		return nil, merge.ErrElsewhere
	}
	sp, release, err := s.hold(request)
	return &probe{span: sp, after: region.Timestamp(request.GetAfter()), release: release}, err
}

// Answer implements merge.Probe.
func (p *probe) Answer() (region.Timestamp, time.Time, error) {
	if p.resolved != 0 {
		return p.resolved, p.answered, nil
	} else if p.span.lost.Load() {
		return 0, time.Time{}, merge.ErrElsewhere
	}
	if resolved := p.span.resolved(); resolved > p.after {
		p.resolved, p.answered = resolved, time.Now()
	}
	return p.resolved, p.answered, nil
}

// Close implements merge.Probe.
func (p *probe) Close() { p.release() }

func (p *probe) read([]byte, time.Time) (m feedwire.Message, more bool, err error) {
	if !p.told {
		m.Resolved, _, err = p.Answer()
		p.told = m.Resolved != 0
	}
	return m, false, err
}

func (*probe) catchingUp() bool { return false }

func (p *probe) dismiss() { p.release() }
