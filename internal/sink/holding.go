package sink

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// holding is how far a destination goes. It only grows, whatever readers delete and retention removes.
//
// Each checkpoint is saved together with what the destination held then. A run begins only at a destination that still holds
// that much, and any doubt ends the run. So no marker is written after a gap.
type holding struct {
	// Through is its last marker, or a later timestamp up to which it has noted that it has every change.
	Through region.Timestamp
	// Began is when a run last did there, which shows whether one has since a restore.
	Began region.Timestamp
	// Checkpoint is the last up to which the destination was filled. A sink of v0.8.0 may have saved later ones since.
	Checkpoint region.Timestamp
	// Trails are those of the parts that share a topic, by index.
	Trails []trail
	// Gutted says that a topic has been seen to lack one. A bookmark keeps that, since compaction may remove what showed it.
	Gutted bool
}

// untold is a holding's Through where retention has removed the markers.
const untold region.Timestamp = math.MaxUint64

// readable is a destination that can be asked how far it goes. A webhook cannot, and a table's timestamp must reach the checkpoint itself.
type readable interface {
	fmt.Stringer
	// left is how far it went when Open or the last write returned.
	left() holding
	// holds reads how far it goes now, and disturbs no sink. It need not look for markers if it has none that wanted could need.
	holds(ctx context.Context, wanted holding) (holding, error)
}

// bookmarkHead is followed by the part's trail, if it has one.
type bookmarkHead struct {
	Through, Began, Checkpoint region.Timestamp
	Gutted                     bool
}

// bookmark is for the holding of one part.
func (h holding) bookmark() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, bookmarkHead{h.Through, h.Began, h.Checkpoint, h.Gutted}) // It has only numbers.
	encoded, _ = binary.Append(encoded, binary.BigEndian, h.trail())
	return encoded
}

func holdingOf(bookmark []byte) holding {
	var head bookmarkHead
	length, _ := binary.Decode(bookmark, binary.BigEndian, &head) // Without one, nothing is known.
	own := make(trail, len(bookmark[length:])/binary.Size(witness{}))
	_, _ = binary.Decode(bookmark[length:], binary.BigEndian, own)
	return holding{Through: head.Through, Began: head.Began, Checkpoint: head.Checkpoint, Gutted: head.Gutted, Trails: []trail{own}}
}

// trail returns the first that is not empty, or nil.
func (h holding) trail() trail {
	if at := slices.IndexFunc(h.Trails, func(t trail) bool { return len(t) > 0 }); at >= 0 {
		return h.Trails[at]
	}
	return nil
}

func (h holding) lacks(wanted holding) bool {
	return h.Through < wanted.Through || h.Gutted || wanted.Gutted
}

// join has h's trails first.
func (h holding) join(other holding) holding {
	return holding{max(h.Through, other.Through), max(h.Began, other.Began), max(h.Checkpoint, other.Checkpoint), slices.Concat(h.Trails, other.Trails), h.Gutted || other.Gutted}
}

// withTrailOf keeps only the lengths of the other parts' trails. The part that marks reads those back, and every sink as it starts.
func (h holding) withTrailOf(part int) holding {
	h.Trails = slices.Clone(h.Trails)
	for other, one := range h.Trails {
		if other != part {
			h.Trails[other] = make(trail, len(one))
		}
	}
	return h
}

// or is what one part's destination has held, by two accounts of which h is the later.
func (h holding) or(earlier holding) holding {
	h = h.join(earlier)
	h.Trails = []trail{h.trail()}
	return h
}

// ofParts returns what each part's destination held at its checkpoint. A subscription without parts counts as one.
func ofParts(saved client.NamedSubscription) []holding {
	if len(saved.Parts) == 0 {
		return []holding{holdingOf(saved.Bookmark)}
	}
	all := make([]holding, len(saved.Parts))
	for i, part := range saved.Parts {
		all[i] = holdingOf(part.Bookmark)
	}
	return all
}

// together returns one holding for all the parts, unless they are read apart.
func together(parts []holding, apart bool) []holding {
	if apart {
		return parts
	}
	var all holding
	for _, part := range parts {
		all = all.join(part)
	}
	return []holding{all}
}

// checkHoldings refuses the subscription's destination if any part of it holds less than it did.
func (s *Sink) checkHoldings(ctx context.Context, saved client.NamedSubscription) error {
	if _, can := s.To.(readable); !can || saved.Destination != s.To.ID() {
		return nil
	}
	_, apart := s.To.ForPart(0)
	return s.compare(ctx, saved, together(ofParts(saved), apart))
}

// partOf counts a subscription without parts as one.
func (s *Sink) partOf(saved client.NamedSubscription, part int) Destination {
	to := s.To
	if len(saved.Parts) > 0 {
		to, _ = to.ForPart(part)
	}
	return to
}

// readPart takes the first for all, if they are not read apart.
func (s *Sink) readPart(ctx context.Context, saved client.NamedSubscription, part int, wanted holding) (holding, error) {
	return s.partOf(saved, part).(readable).holds(ctx, wanted)
}

// adviseFilling says how to go on with a destination that has gone back.
func (s *Sink) adviseFilling(ctx context.Context, saved client.NamedSubscription) (string, error) {
	if _, is := s.To.(filing); is {
		return s.fillFiling(ctx, saved)
	}
	found, err := s.readPart(ctx, saved, 0, holding{Through: untold})
	return fillGap(found.Through), err
}

func (s *Sink) compare(ctx context.Context, saved client.NamedSubscription, wanted []holding) error {
	wentBack := false
	for part := range wanted {
		found, err := s.readPart(ctx, saved, part, wanted[part])
		if err != nil {
			return err
		}
		wentBack = wentBack || found.lacks(wanted[part])
	}
	if !wentBack {
		return nil
	}
	advice, err := s.adviseFilling(ctx, saved)
	if err != nil {
		return err
	}
	return fmt.Errorf("%s has lost changes that it had acknowledged, or is an older copy, so later markers would pass a gap: "+
		"if a newer copy exists, give that as --to. Otherwise %s", s.To, advice)
}

const afresh = "create the subscription again with --contents, and send it to a new destination"

// fillGap says how to go on with a destination whose lowest last marker is before the checkpoint.
func fillGap(lowest region.Timestamp) string {
	if lowest == 0 || lowest == untold {
		return afresh
	}
	return fillGapFrom(fmt.Sprint(uint64(lowest)))
}

func fillGapFrom(marker string) string {
	return fmt.Sprintf("create a spare subscription with --after %s, to keep that history. Only if that works, drop this one, "+
		"create it again with the same keys, parts and --after, give a sink that --after too, and drop the spare. Or else %s", marker, afresh)
}

// checkContinues refuses a destination, once it is open, that holds less than it did at the run's checkpoint.
func (s *run) checkContinues(ctx context.Context, checkpoint region.Timestamp) error {
	if table, is := s.to.(*table); is {
		return table.checkResumes(checkpoint, s.listed.WithContents)
	}
	to, can := s.to.(readable)
	if !can {
		return nil
	}
	parts := ofParts(s.listed)
	s.held = s.held.or(parts[s.part])
	parts[s.part] = s.held
	wanted, own := together(parts, s.apart), 0
	if s.apart {
		own = s.part
	}
	found, err := to.holds(ctx, wanted[own].withTrailOf(s.part))
	if err != nil {
		return err
	}
	if topic, is := to.(*kafka); is {
		topic.resume(s.held.trail())
	}
	if !found.lacks(wanted[own]) {
		return nil
	}
	if err := s.compare(ctx, s.listed, wanted); err != nil {
		return err
	}
	return fmt.Errorf("%w: %s was behind for a moment", errInterrupted, to)
}

// saveHolding saves a checkpoint for which the destination has been synced, together with how far that goes.
func (s *run) saveHolding(ctx context.Context, saved client.NamedSubscription) error {
	if to, can := s.to.(readable); can {
		s.held = to.left().or(s.held)
	}
	saved.Bookmark = s.held.bookmark()
	return s.save(ctx, saved)
}

// mark has a topic's marker rely on what the other parts have saved.
func (s *run) mark(ctx context.Context) error {
	if topic, is := s.to.(*kafka); is {
		all := together(ofParts(s.listed), false)[0]
		if all.Gutted {
			return errLost
		}
		topic.others = all.Trails[1:]
	}
	return s.to.Mark(ctx, s.marked)
}

func hasBookmark(saved client.NamedSubscription) bool {
	return len(saved.Bookmark) > 0 || slices.ContainsFunc(saved.Parts, func(p client.SubscriptionPart) bool { return len(p.Bookmark) > 0 })
}

// replaced is the refusal of a destination that has lost the ID which it had at Check.
func replaced(destination string) error {
	return fmt.Errorf("%s is no longer the one that this sink began with, as after it was unmounted, removed or emptied: "+
		"put that one back, and start the sink again. If it is gone, %s", destination, fillGap(0))
}
