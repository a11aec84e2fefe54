package sink

import (
	"cmp"
	"context"
	"fmt"

	"quarry.example/quarry/region"
)

// filing is a destination of files, which readers may delete. Its note says how far it went.
type filing interface {
	readable
	// lastFiled returns the marker in its last such file, or 0 if it has none, and whether that is its only file.
	lastFiled(ctx context.Context) (marker region.Timestamp, alone bool, _ error)
	// lowerNote is given a timestamp that is not past the note. Marked then returns it too.
	lowerNote(ctx context.Context, marked region.Timestamp) error
}

// settleNote has a run drop no change as a repeat for which only the note speaks, since a copy that was made beside a sink can
// lack the files before its note. The note is lowered, or a later run would believe it once readers had deleted the files.
func (s *run) settleNote(ctx context.Context, checkpoint region.Timestamp) error {
	to, is := s.to.(filing)
	if !is {
		return nil
	}
	fallen, err := s.hasFallenBack(ctx, checkpoint, s.held)
	if err != nil || !fallen && to.left().Through <= checkpoint {
		return err
	}
	marker, alone, err := to.lastFiled(ctx)
	if err != nil {
		return err
	}
	lacks := fallen && marker != 0 && marker < checkpoint
	// Readers may have deleted all but some old marker. Only without parts does the operator say how far they have got.
	if deleted := marker == 0 || alone && marker < s.After; deleted && !lacks && (s.After == 0 || len(s.listed.Parts) > 1) {
		marker = to.left().Through
	}
	if noted := to.left().Through; noted > checkpoint {
		err = to.lowerNote(ctx, min(max(marker, checkpoint, s.held.Through), noted))
	}
	if err != nil || !lacks {
		return err
	}
	var ifSound string
	if len(s.listed.Parts) <= 1 {
		ifSound = fmt.Sprintf("If it is no copy, and its sink only stopped before that checkpoint's marker, give --after %d. ", checkpoint)
	}
	lowest, err := s.lowestMarker(ctx, s.listed, max(len(s.listed.Parts), 1))
	return cmp.Or(err, fmt.Errorf("the checkpoint is a backup's, and the last marker in %s is from before it. If readers have deleted later ones, "+
		"delete that too, and give --after its last marker that they had, or the lowest of any part's. %sOtherwise it is a copy that lacks changes: %s", to, ifSound, fillGap(lowest)))
}
