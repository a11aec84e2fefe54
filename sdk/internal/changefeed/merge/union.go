package merge

import (
	"cmp"
	"slices"
	"time"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/region"
)

// Reader is a Feed, or the union of several. Feed describes each method.
type Reader interface {
	Accepted(now time.Time) (bool, error)
	Read(now time.Time) (m feedwire.Message, some bool, err error)
	Due() time.Time
	InContents() bool
	Resolved() region.Timestamp
	Trouble() error
	Close()
}

// Follow is New for one or more ranges, which are in order and apart, in place of config.Keys. The keys between them cost nothing,
// and hold nothing up. Nor do the ranges that config.PreviousOf, which must then have some of their keys, asks nothing of.
func Follow(ranges []region.Range, config Config, now time.Time) Reader {
	if config.PreviousOf != nil {
		ranges = slices.DeleteFunc(slices.Clone(ranges), func(keys region.Range) bool { return !config.PreviousOf.Touches(keys) })
	}
	if config.Keys = ranges[0]; len(ranges) == 1 {
		return New(config, now)
	}
	u := &union{config: config, unopened: ranges, every: config.ResolvedEvery, told: config.After}
	u.config.ResolvedEvery = min(config.ResolvedEvery, resumePointEvery)
	// Contents are read one range at a time, and the others would only hold their servers' memory meanwhile. Questions give theirs up.
	for u.openNext(now); len(u.unopened) > 0 && (!config.Contents || config.PreviousOf != nil); {
		u.openNext(now)
	}
	return u
}

func (u *union) openNext(now time.Time) {
	u.config.Keys, u.unopened = u.unopened[0], u.unopened[1:]
	f := New(u.config, now)
	if u.feeds = append(u.feeds, f); u.config.Contents {
		u.owing = append(u.owing, f)
	}
}

// union is resolved as far as each of its feeds has said.
type union struct {
	config Config
	// unopened are the ranges whose contents have yet to be asked for.
	unopened []region.Range
	// feeds are in the order in which they were last tried. owing are those whose contents have yet to end, in key order.
	feeds, owing []*Feed
	// inParts is the feed that is in the middle of a change.
	inParts *Feed

	every  time.Duration
	told   region.Timestamp
	toldAt time.Time
}

func byTold(a, b *Feed) int { return cmp.Compare(a.told, b.told) }

func (u *union) Accepted(now time.Time) (bool, error) {
	all := true
	for _, f := range u.feeds {
		accepted, err := f.Accepted(now)
		if all = all && accepted; err != nil {
			return false, err
		}
	}
	return all, nil
}

// readable returns the feeds that may be read next, the one furthest behind first.
func (u *union) readable() []*Feed {
	switch {
	case u.inParts != nil:
		return []*Feed{u.inParts}
	case u.InContents():
		return u.owing[:1]
	default:
		slices.SortStableFunc(u.feeds, func(a, b *Feed) int { return cmp.Compare(a.reached, b.reached) })
		return u.feeds
	}
}

func (u *union) Read(now time.Time) (m feedwire.Message, some bool, err error) {
	for _, f := range u.readable() {
		if m, some, err = f.Read(now); err != nil {
			u.inParts = nil
			return m, false, err
		} else if some {
			return u.pass(f, m, now), true, nil
		}
	}
	m.Resolved = u.resolve(now)
	return m, m.Resolved != 0, nil
}

// pass turns a feed's message into the union's.
func (u *union) pass(f *Feed, m feedwire.Message, now time.Time) feedwire.Message {
	if u.inParts = nil; f.inParts != nil {
		u.inParts = f
	}
	if u.InContents() && !f.inContents {
		if u.owing = u.owing[1:]; len(u.unopened) > 0 {
			u.openNext(now)
		} else if !u.InContents() {
			m.Resolved, u.toldAt = u.told, now
			return m
		}
	}
	m.Resolved = u.resolve(now)
	return m
}

// hasNews reports whether there is a resolved timestamp to give, once it is due.
func (u *union) hasNews() bool { return u.inParts == nil && !u.InContents() && u.Resolved() > u.told }

func (u *union) resolve(now time.Time) region.Timestamp {
	if !u.hasNews() || now.Sub(u.toldAt) < u.every {
		return 0
	}
	u.told, u.toldAt = u.Resolved(), now
	return u.told
}

func (u *union) Due() time.Time {
	due := slices.MinFunc(u.readable(), func(a, b *Feed) int { return a.Due().Compare(b.Due()) }).Due()
	if u.hasNews() {
		return earlier(due, u.toldAt.Add(u.every))
	}
	return due
}

func (u *union) InContents() bool { return len(u.owing) > 0 }

func (u *union) Resolved() region.Timestamp { return slices.MinFunc(u.feeds, byTold).told }

func (u *union) Trouble() (err error) {
	for _, f := range u.feeds {
		err = cmp.Or(err, f.Trouble())
	}
	return err
}

func (u *union) Close() {
	for _, f := range u.feeds {
		f.Close()
	}
}
