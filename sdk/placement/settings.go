package placement

import (
	"cmp"
	"errors"
	"math"
	"time"
)

// Settings say when planners move regions, and how fast. Those that are nil are not set.
type Settings struct {
	// Tolerance is how far a store may stay from the mean, in percent.
	Tolerance *float64
	// Silence is how long a store may be down, or a peer lagging, before it is replaced.
	Silence *time.Duration
	// MaxLost holds those repairs back while more than this percentage of the stores is down.
	MaxLost *float64
	// SplitAbove is the size past which a region is split, and MergeBelow that under which two are merged. 0 is never.
	SplitAbove, MergeBelow *uint64
	// MaxMoves ends a plan.
	MaxMoves *uint32
	// Rate is the most orders that are added in a second.
	Rate *float64
	// StoreLimit is the most bytes that one store may be sending or receiving.
	StoreLimit *uint64
	// HotAbove is how many requests a second a store must serve before load is moved off it. 0 is never.
	HotAbove *uint64
}

// Or returns s, with other's in place of those that are not set.
func (s Settings) Or(other Settings) Settings {
	return Settings{
		cmp.Or(s.Tolerance, other.Tolerance), cmp.Or(s.Silence, other.Silence), cmp.Or(s.MaxLost, other.MaxLost), cmp.Or(s.SplitAbove, other.SplitAbove),
		cmp.Or(s.MergeBelow, other.MergeBelow), cmp.Or(s.MaxMoves, other.MaxMoves), cmp.Or(s.Rate, other.Rate), cmp.Or(s.StoreLimit, other.StoreLimit),
		cmp.Or(s.HotAbove, other.HotAbove),
	}
}

// OrDefaults returns s with every one set.
func (s Settings) OrDefaults() Settings {
	return s.Or(Settings{
		Tolerance: new(5.0), Silence: new(5 * time.Minute), MaxLost: new(10.0), SplitAbove: new(uint64(1 << 30)), MergeBelow: new(uint64(16 << 20)),
		MaxMoves: new(uint32(100_000)), Rate: new(200.0), StoreLimit: new(uint64(1 << 30)), HotAbove: new(uint64(100)),
	})
}

// Validate says which one is out of bounds, if any is. It names them as the command line does.
func (s Settings) Validate() error {
	switch s = s.OrDefaults(); {
	case !(*s.Tolerance >= 0 && *s.Tolerance <= 100):
		return errors.New("--tolerance is a percentage, from 0 to 100")
	case !(*s.MaxLost >= 0 && *s.MaxLost <= 100):
		return errors.New("--max-lost is a percentage, from 0 to 100")
	case !(*s.Rate > 0) || math.IsInf(*s.Rate, 1):
		return errors.New("--rate must be above 0, and finite")
	case *s.Silence <= 0 || *s.MaxMoves == 0:
		return errors.New("--silence and --max-moves must be above 0")
	default:
		return nil
	}
}
