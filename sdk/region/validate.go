package region

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"quarry.example/quarry/internal/distinct"
)

// Limits on what the service accepts.
const (
	// MaxKeyBytes is the longest key.
	MaxKeyBytes = 16 << 10
	// MaxPeers is the most stores that may hold one region, learners included.
	MaxPeers = 16
	// MaxPieces is the most regions in one split or merge.
	MaxPieces = 16384
	// MaxBatch is the most reports in one message, and the most queries in one lookup.
	MaxBatch = 16384
	// MaxMessageBytes is the largest message, a split with all its keys included.
	MaxMessageBytes = 16 << 20
	// MaxIDs is the most region IDs that one call hands out.
	MaxIDs = 1 << 32
	// MaxTimestamps is the most timestamps that one call hands out.
	MaxTimestamps = 1 << logicalBits
	// MaxParts is the most parts that a range is cut into.
	MaxParts = 4096
	// MaxRanges is the most separate ranges that one subscription follows.
	MaxRanges = 64
	// MaxSequence is the highest version, conf_ver, term or counter. Unix nanoseconds fit.
	MaxSequence = 1<<62 - 1
	// MaxEpochJump is how far a version or conf_ver may be ahead of what the map has seen.
	MaxEpochJump = 1 << 30
	// MaxRegionSize is the most bytes, and the most keys, in one region.
	MaxRegionSize = 1 << 50
	// LargeRegionSize is the size, in bytes or keys, from which a region may not grow if its store leads too much.
	LargeRegionSize = 1 << 31
)

// ValidateKey says why key cannot be used, if it cannot.
func ValidateKey(key []byte) error {
	if len(key) > MaxKeyBytes {
		return fmt.Errorf("a key of %d bytes is past the limit of %d", len(key), MaxKeyBytes)
	}
	return nil
}

// Validate says why r is not a range, if it is not.
func (r Range) Validate() error {
	if err := errors.Join(ValidateKey(r.Start), ValidateKey(r.End)); err != nil {
		return err
	}
	switch {
	case r.EndsAfter(r.Start):
		return nil
	case bytes.Equal(r.Start, r.End):
		return fmt.Errorf("the range is empty: it starts and ends at %.64q", r.Start)
	default:
		return fmt.Errorf("the range is reversed: its start %.64q is after its end %.64q", r.Start, r.End)
	}
}

// Validate says what is wrong with r, as far as that can be known without the map.
func (r *Report) Validate() error {
	switch {
	case r.ID == 0:
		return errors.New("region ID 0 is not allowed")
	case r.Epoch.Version == 0:
		return errors.New("version 0 is not allowed: versions start at 1")
	case r.Leader == 0:
		return errors.New("the region has no leader: store ID 0 is not allowed")
	case r.Short:
		return nil
	case len(r.Peers) > MaxPeers:
		return fmt.Errorf("the peers are past the limit of %d", MaxPeers)
	case !slices.Contains(r.Peers, r.Leader):
		return fmt.Errorf("the leader, store %d, is not among the peers %v", r.Leader, r.Peers)
	}
	for i, peer := range r.Peers {
		if slices.Contains(r.Peers[:i], peer) {
			return fmt.Errorf("store %d is among the peers twice", peer)
		}
	}
	if err := r.Roles.Validate(r.Leader, r.Peers); err != nil {
		return err
	}
	return r.Range.Validate()
}

// ValidateNumbers says which of r's numbers no real region could have reached, if any. They come
// of a negative number or of uninitialised memory, and once saved they would outrank every true one.
func (r *Report) ValidateNumbers() error {
	if max(r.Epoch.Version, r.Epoch.ConfVer, r.Term, r.Counter) > MaxSequence {
		return fmt.Errorf("one of version %d, conf_ver %d, term %d and counter %d is past the limit of %d",
			r.Epoch.Version, r.Epoch.ConfVer, r.Term, r.Counter, uint64(MaxSequence))
	}
	if max(r.Bytes, r.Keys) > MaxRegionSize && !r.Unmeasured {
		return fmt.Errorf("a size of %d bytes and %d keys is past the limit of %d for one region", r.Bytes, r.Keys, uint64(MaxRegionSize))
	}
	return nil
}

// ValidatePieces says what is wrong with a split or merge: each piece must be a valid, full
// report with an ID of its own, and must start where the one before it ends.
func ValidatePieces(pieces []Report) error {
	if len(pieces) == 0 || len(pieces) > MaxPieces {
		return fmt.Errorf("a split or merge has 1 to %d pieces, not %d", MaxPieces, len(pieces))
	}
	var seen distinct.IDs
	for i := range pieces {
		piece := &pieces[i]
		if err := piece.Validate(); err != nil {
			return fmt.Errorf("piece %d: %w", i, err)
		}
		if piece.Short {
			return fmt.Errorf("piece %d: a split or merge must give its keys", i)
		}
		if !seen.Add(piece.ID) {
			return fmt.Errorf("piece %d: region ID %d is used twice", i, piece.ID)
		}
		if i == 0 {
			continue
		}
		if end := pieces[i-1].Range.End; len(end) == 0 || !bytes.Equal(end, piece.Range.Start) {
			return fmt.Errorf("the pieces do not tile: piece %d ends at %.64q but piece %d starts at %.64q",
				i-1, end, i, piece.Range.Start)
		}
	}
	return nil
}

// MaxSubscriptionParts is how many parts a named subscription may have, for its workers to share.
const MaxSubscriptionParts = 64
