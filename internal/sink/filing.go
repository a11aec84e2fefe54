package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// filing is a destination of files, which readers may delete. Its note says how far it went.
type filing interface {
	readable
	// sight disturbs no sink. It need not look at the files if the note is sealed, or is believed and reaches wanted.
	sight(ctx context.Context, wanted region.Timestamp) (sighting, error)
	// goOnFrom makes reach an open run's sealed note, which Marked then returns. found is from after Open.
	goOnFrom(ctx context.Context, found sighting, reach region.Timestamp) error
	// vouching names what the operator deletes in a copy, to have its note believed.
	vouching() string
}

// checkNotes refuses a copy before any of its parts is written, and notes what After was given for.
func (s *Sink) checkNotes(ctx context.Context, saved client.NamedSubscription) error {
	if _, is := s.To.(filing); !is {
		return nil
	}
	for part, held := range ofParts(saved) {
		to, checkpoint := s.partOf(saved, part).(filing), saved.Checkpoint
		if len(saved.Parts) > 0 {
			checkpoint = saved.Parts[part].Checkpoint
		}
		found, err := to.sight(ctx, 0)
		if err != nil {
			return err
		}
		s.firstNoted = append(s.firstNoted, found.noted)
		word := s.After
		if saved.WithContents && word <= saved.Checkpoint {
			word = 0 // No marker has that timestamp.
		}
		if _, err := found.reach(word, max(checkpoint, held.Through)); err != nil {
			return s.refuseCopy(ctx, saved, to, err)
		}
	}
	return nil
}

// settleNote has an open run go on from where its destination is sure to reach. It returns After, if that still speaks of the destination.
func (s *run) settleNote(ctx context.Context, checkpoint region.Timestamp) (word region.Timestamp, _ error) {
	to, is := s.to.(filing)
	if !is {
		return s.After, nil
	}
	found, err := to.sight(ctx, checkpoint)
	if err != nil {
		return 0, err
	}
	// The sink that this one has replaced may have gone on meanwhile.
	first := s.firstNoted[s.part]
	if same := found.noted == first || found.noted > first && !found.copied; same && !s.listed.WithContents {
		word = s.After
	}
	reach, err := found.reach(word, max(checkpoint, s.held.Through))
	if err != nil {
		return 0, s.refuseCopy(ctx, s.listed, to, err)
	}
	return word, to.goOnFrom(ctx, found, reach)
}

const closeHole = "if no reader has come to that file, delete it and all later ones, and start the sink again. Or else " + afresh

func (s *Sink) refuseCopy(ctx context.Context, saved client.NamedSubscription, to filing, cause error) error {
	vouch := "delete its " + to.vouching()
	if len(saved.Parts) > 0 {
		vouch += ", and every other part's"
	}
	refusal := fmt.Errorf("%s is a copy, and %w. If it was made while no sink ran, %s. Otherwise it may lack changes", to, cause, vouch)
	if errors.Is(cause, errHole) {
		return fmt.Errorf("%w: %s", refusal, closeHole)
	}
	advice, err := s.fillFiling(ctx, saved)
	return cmp.Or(err, fmt.Errorf("%w: %s", refusal, advice))
}

// fillFiling is fillGap from where every part of a filing is sure to reach.
func (s *Sink) fillFiling(ctx context.Context, saved client.NamedSubscription) (string, error) {
	shown, noted := untold, untold
	for part := range ofParts(saved) {
		to := s.partOf(saved, part).(filing)
		found, err := to.sight(ctx, 0)
		if err != nil {
			return "", err
		}
		if hole := found.hole(); hole != "" {
			return fmt.Sprintf("note that in %s %v before %s: %s", to, errHole, hole, closeHole), nil
		}
		shown, noted = min(shown, found.shown()), min(noted, found.noted)
	}
	if shown == 0 && noted != 0 {
		return fmt.Sprintf("take the lowest last marker that its readers have had, or %d if that is lower, and %s", noted, fillGapFrom("that")), nil
	}
	return fillGap(shown), nil
}
