package merge

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/choice"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// review does whatever is due besides reading.
func (f *Feed) review(now time.Time) {
	racing := func(p *piece) bool { return p.race != nil && p.race.running }
	if f.err != nil || now.Before(f.reviewAt) && !slices.ContainsFunc(f.pieces, racing) {
		return
	}
	if now.Sub(f.reviewAt) > reviewEvery/2 {
		f.busyAt = now
	}
	f.reviewAt = now.Add(reviewEvery)
	if f.weight.leak(cmp.Or(f.config.HeavyBytes, heavyBytes), now) {
		f.homing.probes.close()
		f.homing.due = now
	}
	f.endRetreats(func(r retreat) bool { return !f.isOpen(r) })
	calm := !f.inContents
	for _, p := range f.pieces {
		late := f.isLate(p, now)
		switch calm = calm && !late && p.stream != nil; {
		case !slices.Contains(f.pieces, p):
		case p.stream != nil:
			f.compare(p, late, now)
		case now.Before(p.retryAt):
			f.reviewAt = earlier(f.reviewAt, p.retryAt)
		default:
			f.reopen(p, now)
		}
	}
	if f.goHome(calm, now); !calm {
		f.tellWitness()
	}
}

func (f *Feed) isLate(p *piece, now time.Time) bool {
	return now.Sub(p.resolvedAt) > lateAfter+f.askedEvery() || f.isOld(p.resolved, p, now)
}

func (f *Feed) isOld(resolved region.Timestamp, p *piece, now time.Time) bool {
	return now.Sub(resolved.Time())-p.leastLag > lateAfter+f.askedEvery()
}

// race finds out whether a late piece would be less so elsewhere. Both its server and the others that have its keys are asked to say
// when they are resolved as far as either has been. So an open transaction, slow history or a slow subscriber moves nothing.
type race struct {
	chooser *choice.Chooser[int]
	// own is what the rivals have too.
	own    place
	rivals []place
	// asked is the request for a pass that was made at askedAt, until it is answered.
	asked   probes
	askedAt time.Time
	passed  bool
	// reach asks how far the server in use is resolved. covered is the piece's as of reachAt, and gains the last verdict.
	reach   probes
	reachAt time.Time
	covered region.Timestamp
	gains   bool
	// probes are those of the server in use, and of the rivals.
	probes  [2]probes
	number  uint64
	began   time.Time
	running bool
	// deafUntil is the chooser's, and furthest the best answer of the last race.
	deafUntil time.Time
	furthest  region.Timestamp
	// leaveAt, once the server in use has lost, is when the piece moves.
	leaveAt time.Time
}

const inUse, rival = 0, 1

func (r *race) end() {
	r.probes[inUse].close()
	r.probes[rival].close()
}

func (f *Feed) compare(p *piece, late bool, now time.Time) {
	if p.fled = p.fled && (late || !p.advanced); p.race == nil && !late {
		return
	} else if p.race == nil {
		p.race = &race{chooser: choice.New[int](f.config.Seed)}
	}
	r, flowing := p.race, now.Sub(p.readAt) < dryAfter
	if !r.leaveAt.IsZero() {
		f.leave(p, flowing, now)
		return
	}
	standing := f.collect(r) && now.Sub(r.began) < longestStand
	if late && !standing && !r.running && !now.Before(r.deafUntil) && !f.excused(p, now) && f.mayGain(p, flowing, now) && f.hasPass(p, now) {
		own := f.sample(p.place, now)
		rivals := f.cover(own.keys, now, p.isRival)
		if p.gathers {
			rivals = rivals[f.config.Seed%uint64(len(rivals)):][:1]
			own.keys = rivals[0].keys
		}
		// On a narrow link of the subscriber's own, whichever connection carries the changes is the slower.
		// So a move that has not helped is not soon undone.
		if !slices.ContainsFunc(rivals, func(to place) bool { return to.server == "" || flowing && p.fled && (!p.advanced || to.avoided) }) {
			r.own, r.rivals = own, rivals
			r.chooser.Overdue()
		}
	}
	plan := r.chooser.Step([]int{inUse, rival}, now)
	switch r.running, r.deafUntil = plan.Use == inUse && !plan.Next.IsZero(), plan.DeafUntil; {
	case plan.Use == rival:
		// The server may be about to catch up, as after a takeover. It is given as long as a move would repeat.
		if r.leaveAt = now; p.covered() != 0 {
			r.leaveAt = now.Add(min(p.unresolved(), longestStand))
		}
		f.leave(p, flowing, now)
	case plan.Race != 0:
		r.end()
		needed := p.resolved + 1
		if f.owesContents(p) {
			needed = p.resolved
		}
		if flowing && p.advanced {
			needed = max(needed, p.covered())
		}
		after := max(needed, r.furthest) - 1
		r.furthest = 0
		r.number, r.began, r.probes = plan.Race, now, [2]probes{f.probe([]place{r.own}, after), f.probe(r.rivals, after)}
		// A rival that would refuse the piece as expired must not win.
		if after > p.resolved {
			r.probes[rival] = append(r.probes[rival], f.probe(r.rivals, p.resolved-1)...)
		}
	case !r.running && !late:
		r.end()
	}
	if r.deafUntil.After(now) {
		f.reviewAt = earlier(f.reviewAt, r.deafUntil)
	}
}

// excused reports whether a late piece has a likelier cause than its server: it has just started, or the subscriber is busy.
func (f *Feed) excused(p *piece, now time.Time) bool {
	return now.Sub(p.openedAt) < settling || now.Sub(f.busyAt) < dryAfter && now.Sub(p.resolvedAt) < longestStand
}

// unresolved returns how long a stretch of changes a move would repeat.
func (p *piece) unresolved() time.Duration { return p.newest.Time().Sub(p.resolved.Time()) }

// covered returns how far a server must be resolved to cover half of what a move would repeat, or 0 if that is little.
func (p *piece) covered() region.Timestamp {
	if p.unresolved() <= settling {
		return 0
	}
	return p.resolved + (p.newest-p.resolved)/2
}

// mayGain is false for a piece that is being given a backlog which a move would cost it. Either no other server has
// that, or it would get seconds of changes again, though its server has resolved those and has only to send the rest.
func (f *Feed) mayGain(p *piece, flowing bool, now time.Time) bool {
	r := p.race
	if !flowing || !p.advanced || now.Sub(p.resolved.Time())-p.leastLag <= settling {
		r.reach.close()
		r.gains, r.covered = true, 0
		return true
	}
	switch resolved, _, err := r.reach.answer(); {
	case errors.Is(err, refusal.Expired), errors.Is(err, ErrElsewhere) && !p.indirect:
		r.reach.close()
		r.gains = false
	case resolved != 0 || err != nil:
		r.reach.close()
		r.gains = r.covered == 0 || resolved < r.covered
	case r.reach == nil && now.Sub(r.reachAt) >= settling:
		r.reach, r.reachAt, r.covered = f.probe([]place{f.sample(p.place, now)}, p.resolved-1), now, p.covered()
	}
	return r.gains && (r.covered != 0 || p.covered() == 0)
}

// hasPass asks a piece's server whether it may race. One that does not even refuse is not waited for.
func (f *Feed) hasPass(p *piece, now time.Time) bool {
	r := p.race
	waited := now.Sub(r.askedAt)
	switch granted, _, err := r.asked.answer(); {
	case r.asked != nil && (granted != 0 || err != nil || waited > dryAfter):
		r.asked.close()
		r.passed = !errors.Is(err, ErrNoPass)
	case r.asked == nil && (waited >= PassTerm || !r.passed && waited >= longestPause):
		request := probeOf(p.keys, p.resolved)
		request.AsksPass = true
		r.asked, r.askedAt, r.passed = probes{f.config.Network.Probe(p.server, request)}, now, false
	}
	return r.passed && waited < PassTerm
}

// leave is for a piece whose server has lost its race. It waits for leaveAt and for the end of a long value, unless the stream runs dry.
func (f *Feed) leave(p *piece, flowing bool, now time.Time) {
	r := p.race
	switch r.running = f.inParts == p; {
	case !flowing:
		f.flee(p, now)
	case now.Before(r.leaveAt):
		if p.covered() == 0 || !f.mayGain(p, flowing, now) {
			p.endRace()
		}
	case f.inParts != p:
		f.flee(p, now)
	}
}

func (p *piece) endRace() {
	if p.race != nil {
		p.race.end()
		p.race.asked.close()
		p.race.reach.close()
	}
	p.race = nil
}

func (f *Feed) flee(p *piece, now time.Time) {
	if resolved, at, _ := p.race.probes[rival].answer(); !f.isOld(resolved, p, at) {
		request := probeOf(p.keys, p.resolved)
		request.Left = true
		f.config.Network.Probe(p.server, request).Close()
	}
	f.config.Directory.avoid(p.server, now.Add(avoidSlow), now)
	if p.gathers {
		p.race.rivals = f.choose(p.keys, false, now, p.isRival)
	}
	f.keepRetreat(p.race.rivals)
	f.move(p.race.rivals, piece{why: whyFled, fled: true}, now)
}

func (p *piece) isRival(o *offer) bool { return isDirect(o) && o.server != p.server }

// collect gives the chooser the answers that have come, and reports whether both sides are still thinking.
func (f *Feed) collect(r *race) (standing bool) {
	standing = true
	for side, asked := range r.probes {
		resolved, at, err := asked.answer()
		if standing = standing && len(asked) > 0 && resolved == 0 && err == nil; resolved != 0 {
			r.furthest = max(r.furthest, resolved)
			r.chooser.Answered(r.number, side, at)
		}
		if errors.Is(err, ErrElsewhere) {
			f.config.Network.Refresh(true)
		}
	}
	return standing
}

// probes are answered once they all are.
type probes []Probe

func probeOf(keys region.Range, after region.Timestamp) *quarryv1.SubscribeRequest {
	return &quarryv1.SubscribeRequest{Range: wire.RangeToProto(keys), After: uint64(after), Probe: true}
}

func (f *Feed) probe(places []place, after region.Timestamp) (asked probes) {
	for _, at := range places {
		request := probeOf(at.keys, after)
		request.Direct, request.Merges = true, at.gathers
		asked = append(asked, f.config.Network.Probe(at.server, request))
	}
	return asked
}

func (ps *probes) answer() (least region.Timestamp, last time.Time, err error) {
	if len(*ps) > 0 {
		least = math.MaxUint64
	}
	for _, p := range *ps {
		resolved, at, failure := p.Answer()
		if least, err = min(least, resolved), errors.Join(err, failure); at.After(last) {
			last = at
		}
	}
	return least, last, err
}

func (ps *probes) close() {
	for _, p := range *ps {
		p.Close()
	}
	*ps = nil
}

// homing takes a feed that is up to date back to the servers that it would choose now, once they have shown that they are too.
// That evens out the load after a server's return, and joins the pieces that moves have cut.
type homing struct {
	due    time.Time
	places []place
	probes probes
}

func (f *Feed) homingPause() time.Duration { return f.spread(homingEvery) }

func (f *Feed) goHome(calm bool, now time.Time) {
	// A heavy feed may never be up to date while one server gathers it, nor may that server's probes come on time.
	h, urgent := &f.homing, f.weight.heavy && f.pieces[0].gathers
	calm = calm || urgent
	resolved, at, _ := h.probes.answer()
	shown := resolved != 0 && (urgent || !f.isOld(resolved, f.pieces[0], at))
	if shown && calm && f.inParts == nil {
		h.probes.close()
		why := whyHome
		if urgent {
			why = whyHeavy
			f.keepRetreat(h.places)
		}
		f.move(h.places, piece{why: why}, now)
	}
	if now.Before(h.due) {
		return
	}
	f.config.Network.Refresh(urgent)
	if h.due = now.Add(f.homingPause()); h.probes != nil {
		if h.probes.close(); !urgent {
			h.due = now.Add(f.spread(avoidFailed))
		}
	} else if calm {
		if h.places = f.choose(f.config.Keys, false, now, isDirect); allSound(h.places) || urgent && allReady(h.places) {
			for _, to := range h.places {
				if !slices.ContainsFunc(f.pieces, to.has) {
					h.probes = append(h.probes, f.probe([]place{f.sample(to, now)}, f.Resolved())...)
				}
			}
		}
	}
}
