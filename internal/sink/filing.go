package sink

import (
	"context"
	"fmt"

	"quarry.example/quarry/region"
)

// filing is a destination of files, which readers may delete. Its note says how far it went.
type filing interface {
	readable
	// lastFiled returns the marker in its last such file, or the note if it has none, and whether that is its only file.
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
	if fallen && marker != 0 && marker < checkpoint {
		return fmt.Errorf("the checkpoint is a backup's, and the last marker in %s is from before it. If readers have deleted later ones, give --after its last marker that they had. "+
			"Otherwise it is a copy that lacks changes: %s", to, fillGap(marker))
	}
	if to.left().Through <= checkpoint {
		return nil
	}
	// Readers have had later markers, by the operator's word, and have deleted all else. Without parts that word is all that is needed.
	if leftOver := alone && marker < s.After && len(s.listed.Parts) > 1; leftOver {
		marker = to.left().Through
	}
	return to.lowerNote(ctx, min(max(marker, checkpoint, s.held.Through), to.left().Through))
}
