package delivery

import (
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/feed/source"
)

// probe says how far a range is resolved here, once that is past a timestamp. Subscribers compare servers by it.
type probe struct {
	span            *source.Span
	after, resolved region.Timestamp
	answered        time.Time
	told            bool
	release         func()
}

func (s *Service) newProbe(request *quarryv1.SubscribeRequest, from *session.Sender) (*probe, error) {
	if request.GetAsksPass() || request.GetLeft() {
		return s.passes.deal(request, from)
	}
	if request.GetMerges() && !s.source.ReachesEveryShard() {
		return nil, merge.ErrElsewhere
	}
	sp, release, err := s.sessions.Hold(request)
	return &probe{span: sp, after: region.Timestamp(request.GetAfter()), release: release}, err
}

// Answer implements merge.Probe.
func (p *probe) Answer() (region.Timestamp, time.Time, error) {
	if p.resolved != 0 {
		return p.resolved, p.answered, nil
	} else if p.span.Lost.Load() {
		return 0, time.Time{}, merge.ErrElsewhere
	}
	if resolved := p.span.Resolved(); resolved > p.after {
		p.resolved, p.answered = resolved, time.Now()
	}
	return p.resolved, p.answered, nil
}

// Close implements merge.Probe.
func (p *probe) Close() { p.release() }

func (p *probe) Read([]byte, time.Time) (m feedwire.Message, more bool, err error) {
	if !p.told {
		m.Resolved, _, err = p.Answer()
		p.told = m.Resolved != 0
	}
	return m, false, err
}

func (*probe) CatchingUp() bool { return false }

func (p *probe) Dismiss() { p.release() }
