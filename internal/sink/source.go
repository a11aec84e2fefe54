package sink

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"quarry.example/quarry/region"
)

// unnamed stands for the source of a destination that a sink before v0.7.0 wrote.
const unnamed = ""

// Source tells a subscription from every other. A destination keeps it, since one's markers would hide another's changes.
type Source struct {
	// ID is 0 if it was made before cluster version 7. Name and Cluster, the ID from before any restore, then stand in.
	ID, Cluster uint64
	Name        string
	Lineage     Lineage
	Range       region.Range
	// Ranges, if any, are the only keys of Range that it has.
	Ranges []region.Range
	Format Format
	// Cuts are the keys between its parts. They count only where each part has markers of its own.
	Cuts [][]byte
	// Checkpoints are those of its parts, by index. A subscription without parts counts as one.
	Checkpoints map[int]region.Timestamp
	// After, unless 0, is the operator's word that it goes on from there, where an earlier one of the same name and range left off.
	After region.Timestamp
	// OwesContents says that it will begin with the keys that exist. After is then 0.
	OwesContents bool
	// NeedsFreshReaders says that the operator has given no word, and that it owes its contents, which an earlier one's marker would hide,
	// or has had no destination, and so may not begin where an earlier one left off.
	NeedsFreshReaders bool
	// Destination is the subscription's: the ID of where its sinks last sent it, or an even number if another subscriber has moved it on since.
	// It is 0 until a sink has saved one.
	Destination uint64
	// Spread, unless 0, is over how many partitions the keys go at that Destination.
	Spread int
	// Count returns how many keys it had at a timestamp.
	Count func(ctx context.Context, at region.Timestamp) (int64, error)

	apart bool
	// excused is the stamp that the operator has spoken for.
	excused string
}

func (s Source) String() string {
	standIn := sha256.Sum256(fmt.Appendf(nil, "%d %s", s.Cluster, s.Name))
	id := cmp.Or(s.ID, binary.BigEndian.Uint64(standIn[:]))
	keys := fmt.Appendf(nil, "%x %x", s.Range.Start, s.Range.End)
	if len(s.Ranges) > 0 {
		keys = fmt.Appendf(keys, " only %x", s.Ranges)
	}
	if s.Format.Debezium {
		keys = append(keys, " debezium"...)
	}
	if s.apart && len(s.Cuts) > 0 {
		keys = fmt.Appendf(keys, " %x", s.Cuts)
	}
	return fmt.Sprintf("%016x-%.4x", id, sha256.Sum256(keys))
}

// mayFollow says whether it may write where one of its name, with the given String, has sent everything up to marked.
func (s Source) mayFollow(written string, marked region.Timestamp) bool {
	if written == unnamed {
		// It may be this one's own, whose checkpoint is rightly past the marker.
		return s.After != 0 && marked != 0
	}
	continues := s.After != 0 && s.After <= marked
	return written == s.String() || continues && s.hasKeysOf(written)
}

// hasKeysOf says whether it has the keys and the format of the source with the given String.
func (s Source) hasKeysOf(written string) bool {
	_, keys, _ := strings.Cut(s.String(), "-")
	return strings.HasSuffix(written, "-"+keys)
}

// checkMarked refuses to go on from After where only some of the parts or partitions with keys have a marker.
func (s Source) checkMarked(which string, markers []region.Timestamp) error {
	if s.After != 0 && slices.Min(markers) == 0 && slices.Max(markers) != 0 {
		return fmt.Errorf("some %s have no marker, so they may lack what came before --after: "+
			"leave --after out, and if that is refused too, send to a new destination", which)
	}
	return nil
}

// checkCaughtUp refuses to change over to a destination, with the given ID and last markers, that left off before After.
// It does not matter who has had the changes since. used says that the destination may have had some, though it has no marker.
func (s Source) checkCaughtUp(destination string, id uint64, markers []region.Timestamp, used bool) error {
	switch lowest := slices.Min(markers); {
	case s.Destination == 0 || s.Destination == id || s.After == 0:
		return nil
	case lowest == 0 && used:
		return fmt.Errorf("%s has been used but has no marker, and another destination or subscriber has had the changes since, "+
			"so it may lack what came before --after: send to a new destination", destination)
	case lowest != 0 && lowest < s.After:
		return fmt.Errorf("%s has markers only up to %d, and another destination or subscriber has had the changes since, "+
			"so it may lack what came between that and --after: send to a new destination. To go on with this one, %s", destination, lowest, fillGap(lowest))
	default:
		return nil
	}
}

// byParts returns the source as a destination must know it whose parts are read apart.
func (s Source) byParts() Source {
	s.apart = true
	return s
}

func anothers(destination string) error {
	return fmt.Errorf("%s is for another subscription, perhaps an earlier one of this name, whose markers would hide this one's changes, or has another --format: "+
		"send to a new one, and have its readers start afresh. To continue it with the same keys and parts, as after a restore, and with readers that have kept their copies, "+
		"create the subscription with the destination's lowest last marker as --after and no --contents, and give its sink that --after too", destination)
}

func unclaimed(destination string) error {
	return fmt.Errorf("%s does not say which subscription wrote it, as none did before v0.7.0. If this one did, and has sent its contents, "+
		"stop its sinks and give one of them --after the checkpoint from \"quarry subscription list\", or after a restore the lowest last marker. "+
		"Otherwise send to a new one, and have its readers start afresh", destination)
}
