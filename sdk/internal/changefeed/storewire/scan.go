package storewire

import (
	"bytes"
	"slices"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// The bounds of one scan. An answer that meets one says where to go on.
const (
	// MaxRanges is the most ranges in a request, and about the most in an answer.
	MaxRanges = 1024
	// MaxKeyBytes is about the most that the keys of ranges and holds take up in either.
	MaxKeyBytes = 256 << 10
	// MaxHolds and MaxChanges bound what a feed server does with an answer in one hold of its lock.
	MaxHolds   = 2048
	MaxChanges = 32 << 10
	// MaxChangeBytes caps Scan.MaxBytes.
	MaxChangeBytes = 8 << 20
)

// Purpose says what a scan reads of a range.
type Purpose uint8

// The purposes.
const (
	// List reads nothing, and so only says which keys the store owns.
	List Purpose = iota
	// Attach reads the holds, and every change later than After, for live events to continue.
	Attach
	// History reads the changes later than After and no later than Through.
	History
	// Contents reads the values that the keys held at Through.
	Contents
)

// Scan asks for a bounded piece of the past. The store keeps nothing between one and the next.
type Scan struct {
	// Ranges are in key order, and do not overlap.
	Ranges  []Asked
	Through region.Timestamp
	// MaxBytes bounds the answer's changes, unless there is only one.
	MaxBytes int
	// MaxParts, unless 0, lowers MaxRanges for the answer.
	MaxParts int
}

// From returns the first key that it asks for.
func (s *Scan) From() []byte {
	if len(s.Ranges) == 0 {
		return nil
	}
	return s.Ranges[0].Keys.Start
}

// Asked is one range of a scan.
type Asked struct {
	Keys    region.Range
	Purpose Purpose
	After   region.Timestamp
	// Unmapped says that the map did not name the store after its last answer for the keys. It should report them again.
	Unmapped bool
}

// unmappedFlag is added to an encoded Purpose.
const unmappedFlag = 64

// Outcome says how the reading of a part ended.
type Outcome uint8

// The outcomes. Only the first two come with changes.
const (
	// Complete parts have all the changes asked for.
	Complete Outcome = iota
	// Partial is for an answer's last part: one key, and only its earliest changes.
	Partial
	// Released keys left the store while they were read, or some of them did.
	Released
	// Unresolved keys may yet be committed at or before Through. To attach, they have a change that may be an open write's.
	Unresolved
	// Expired keys have lost some of the changes asked for.
	Expired
	// Slow keys were holding up the rest of a scan to attach them, and need one of their own.
	Slow
	// Failed keys could not be read, for the reason in Answer.Failure.
	Failed
)

// Answer is what a store owned of the ranges asked for, up to a point.
type Answer struct {
	// Cursor is where the stream stood when the reading began, and Tick its last tick. The parts'
	// keys and holds are as of then.
	Cursor
	Tick  region.Timestamp
	Parts []Part
	// The answer covers the first Covered ranges, and the keys of the following one that are before
	// Next. A Partial key is not covered.
	Covered int
	Next    []byte
	// Full says that the answer ended for want of room for changes.
	Full bool
	// Ranked and Promising say that the parts have Rank and Proof, which they may only if the scan asked for those.
	// Without WholeRanks only a ShortRank is sent.
	Ranked, Promising, WholeRanks bool
	// Summed says that each part is a whole range asked for, and that Sum is of the keys that the store owns in them.
	Summed    bool
	Sum       Sum
	Abilities Abilities
	Failure   string
}

// Part is a stretch of keys that the store owns.
type Part struct {
	// Asked is the index of the range that the keys are of.
	Asked   int
	Keys    region.Range
	Outcome Outcome
	// Rank is that with which the keys were adopted, and Proof says who handed them over.
	Rank  Rank
	Proof Proof
	// Changes are as package feedwire has them, in key order and each key's oldest first.
	Changes []byte
	Holds   []holdtree.Hold
}

// AppendScan appends s, without a frame's header.
func AppendScan(buf []byte, s *Scan) []byte {
	const aboutEach = 96
	buf = wire.AppendUints(slices.Grow(buf, aboutEach*len(s.Ranges)), uint64(s.Through), uint64(s.MaxBytes), uint64(s.MaxParts))
	for i := range s.Ranges {
		r := s.Ranges[i]
		if r.Unmapped {
			r.Purpose |= unmappedFlag
		}
		buf = wire.AppendUints(wire.AppendRange(buf, r.Keys), uint64(r.Purpose), uint64(r.After))
	}
	return buf
}

// Decode sets s from what AppendScan wrote.
func (s *Scan) Decode(body []byte) error {
	d := wire.Decode(body)
	*s = Scan{Through: region.Timestamp(d.Uint()), MaxBytes: int(min(d.Uint(), MaxChangeBytes)), MaxParts: int(min(d.Uint(), MaxRanges))}
	for d.More() {
		r, n := Asked{Keys: readKeys(&d), Purpose: Purpose(d.Uint()), After: region.Timestamp(d.Uint())}, len(s.Ranges)
		r.Unmapped, r.Purpose = r.Purpose&unmappedFlag != 0, r.Purpose&^unmappedFlag
		if r.Purpose > Contents || n == MaxRanges || n > 0 && s.Ranges[n-1].Keys.EndsAfter(r.Keys.Start) {
			d.Fail()
		}
		s.Ranges = append(s.Ranges, r)
	}
	return d.Err()
}

// The flags of an encoded Answer. All others are Abilities.
const fullFlag, rankedFlag, promisingFlag, summedFlag, wholeRanksFlag = 1, 2, 8, 128, 256

// AppendAnswer appends a, without a frame's header.
func AppendAnswer(buf []byte, a *Answer) []byte {
	flags := uint64(a.Abilities)
	if a.Full {
		flags |= fullFlag
	}
	if a.Ranked {
		flags |= rankedFlag
	}
	if a.Promising {
		flags |= promisingFlag
	}
	if a.Summed {
		flags |= summedFlag
	}
	if a.WholeRanks {
		flags |= wholeRanksFlag
	}
	buf = wire.AppendUints(buf, a.Run, a.Position, uint64(a.Tick), uint64(a.Covered), flags, uint64(len(a.Parts)))
	buf = wire.AppendBytes(wire.AppendBytes(buf, a.Next), []byte(a.Failure))
	if a.Summed {
		buf = wire.AppendUints(buf, a.Sum.high, a.Sum.low)
	}
	for i := range a.Parts {
		p := &a.Parts[i]
		buf = wire.AppendBytes(wire.AppendRange(buf, p.Keys), p.Changes)
		buf = wire.AppendUints(buf, uint64(p.Asked), uint64(p.Outcome), uint64(len(p.Holds)))
		for _, hold := range p.Holds {
			buf = wire.AppendUints(wire.AppendBytes(buf, []byte(hold.Key)), hold.Txn, uint64(hold.After))
		}
		if a.WholeRanks {
			buf = wire.AppendUints(buf, p.Rank.version, p.Rank.confVer, p.Rank.term)
		} else if a.Ranked {
			buf = wire.AppendUints(buf, uint64(p.Rank.Short()))
		}
		if a.Promising {
			buf = wire.AppendBytes(buf, []byte(p.Proof))
		}
	}
	return buf
}

// Decode sets a from what AppendAnswer wrote, and checks that it is an answer to s.
func (a *Answer) Decode(body []byte, s *Scan) error {
	d := wire.Decode(body)
	*a = Answer{Cursor: Cursor{d.Uint(), d.Uint()}, Tick: region.Timestamp(d.Uint())}
	a.Covered = int(min(d.Uint(), uint64(len(s.Ranges))))
	flags := d.Uint()
	a.Full, a.Ranked, a.WholeRanks = flags&fullFlag != 0, flags&rankedFlag != 0, flags&wholeRanksFlag != 0
	a.Abilities, a.Promising = Abilities(flags&^(fullFlag|rankedFlag|promisingFlag|summedFlag|wholeRanksFlag)), flags&promisingFlag != 0
	a.Parts = make([]Part, 0, min(d.Uint(), 2*MaxRanges))
	// Next is kept for the following scan, and must not keep the changes in memory.
	a.Next, a.Failure = bytes.Clone(d.Bytes()), string(d.Bytes())
	if a.Summed = flags&summedFlag != 0; a.Summed {
		a.Sum = Sum{d.Uint(), d.Uint()}
	}
	if a.Covered < len(s.Ranges) && !s.Ranges[a.Covered].Keys.Contains(a.Next) {
		d.Fail()
	}
	for d.More() {
		p := Part{Keys: readKeys(&d), Changes: d.Bytes(), Asked: int(min(d.Uint(), MaxRanges)), Outcome: Outcome(d.Uint())}
		for holds := d.Uint(); holds > 0 && d.Err() == nil; holds-- {
			p.Holds = append(p.Holds, holdtree.Hold{Key: string(d.Bytes()), Txn: d.Uint(), After: region.Timestamp(d.Uint())})
		}
		if a.WholeRanks {
			p.Rank = RankOf(region.Epoch{Version: d.Uint(), ConfVer: d.Uint()}, d.Uint())
		} else if a.Ranked {
			p.Rank = min(ShortRank(d.Uint()), MaxShortRank).Rank()
		}
		if a.Promising {
			p.Proof = Proof(d.Bytes())
		}
		if n := len(a.Parts); !p.answers(s) || n > 0 && a.Parts[n-1].Keys.EndsAfter(p.Keys.Start) {
			d.Fail()
		}
		a.Parts = append(a.Parts, p)
	}
	isWhole := func(p Part, asked Asked) bool { return p.Keys.Equal(asked.Keys) }
	if a.Summed && (s.Through != WithSum || a.Covered < len(s.Ranges) || !slices.EqualFunc(a.Parts, s.Ranges, isWhole)) {
		d.Fail()
	}
	return d.Err()
}

func (p *Part) answers(s *Scan) bool {
	if p.Asked >= len(s.Ranges) || p.Outcome > Failed || len(p.Proof) > MaxProofBytes || p.Outcome == Partial && len(p.Changes) == 0 {
		return false
	}
	var change region.Change
	for rest := p.Changes; len(rest) > 0; {
		size := feedwire.ReadChange(rest, &change)
		if size == 0 || !p.Keys.Contains(change.Key) {
			return false
		}
		rest = rest[size:]
	}
	asked := s.Ranges[p.Asked].Keys
	return asked.Contains(p.Keys.Start) && (len(asked.End) == 0 || len(p.Keys.End) > 0 && bytes.Compare(p.Keys.End, asked.End) <= 0)
}

// Newest returns the timestamp of a Partial part's last change.
func (p *Part) Newest() region.Timestamp {
	var change region.Change
	for rest := p.Changes; len(rest) > 0; {
		rest = rest[feedwire.ReadChange(rest, &change):]
	}
	return change.Timestamp
}
