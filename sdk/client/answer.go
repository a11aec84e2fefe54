package client

import (
	"fmt"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Answer is the outcome of one heartbeat, or of one piece of a split or merge.
type Answer struct {
	// Tag is the value given with the report, and Piece the index among its pieces.
	Tag   uint64
	Piece int
	// Verdict is Saved, Outdated, Invalid or Superseded. A superseded report is answered together
	// with the one that took its place or, if many wait, sooner and with no Position or Replica.
	Verdict region.Verdict
	// Position is the log position at which the report was judged, and Replica who said so.
	Position, Replica uint64
	// Retried says that an earlier try had no answer, and may have been saved before Position.
	Retried bool
	// Held is what the map holds instead of an Outdated report, less its Roles. It is nil if the answers to the
	// reports before it in one message came to over 1 MiB: look the region up.
	Held *region.Span
	// Err is set for an Outdated report (ErrOutdated) and an Invalid one (ErrInvalid, ErrDenied
	// or ErrWrongCluster).
	Err error
}

func (a *Answer) except(e *wire.Exception) {
	switch a.Verdict = e.Verdict; e.Verdict {
	case region.Outdated:
		held := new(e.Held.CloneSpan())
		if a.Err = (outdatedError{held}); !e.Abridged() {
			a.Held = held
		}
	case region.Invalid:
		a.Err = e.Err()
	default:
	}
}

type outdatedError struct{ held *region.Span }

func (e outdatedError) Unwrap() error { return ErrOutdated }

func (e outdatedError) Error() string {
	if e.held.IsGap() {
		return fmt.Sprintf("outdated: the map has seen version %d", e.held.Epoch.Version)
	}
	return fmt.Sprintf("outdated: the map holds region %d at version %d, conf_ver %d, term %d",
		e.held.ID, e.held.Epoch.Version, e.held.Epoch.ConfVer, e.held.Term)
}
