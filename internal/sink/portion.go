package sink

import (
	"context"
	"log/slog"
	"time"

	"quarry.example/quarry/region"
)

// portion is how many bytes to send at once, unless one change has more. It follows what the destination
// gets through, so that a request that was too much for it is never simply sent again.
type portion struct {
	bytes, most int
	// budget is how long a request may be expected to take.
	budget time.Duration
	// grown says that no request has yet had its present length, and suspected that the last growth failed.
	// If the next fails too, length is the cause and no outage, and it stays short until heldUntil.
	grown, suspected bool
	heldUntil        time.Time
}

// triesShare is how many times as long it stays short as the last try at a longer request took.
const triesShare = 8

// taken notes that a full request has succeeded.
func (p *portion) taken(took time.Duration) {
	if p.suspected = p.suspected && !p.grown; time.Now().Before(p.heldUntil) {
		return
	}
	growth := min(max(p.budget.Seconds()/took.Seconds(), 1), 2)
	longer := min(int(float64(p.bytes+1)*growth), p.most)
	p.bytes, p.grown = longer, longer > p.bytes
}

// failed halves the portion after a request has failed with err, in tries that took so long. It returns nil if the next can go at once.
func (p *portion) failed(sent []region.Change, bytes int, took time.Duration, err error) error {
	if p.heldUntil = time.Now(); p.grown && p.suspected {
		p.heldUntil = p.heldUntil.Add(triesShare * took)
	}
	p.bytes, p.grown, p.suspected = min(p.bytes, bytes/2), false, p.grown
	switch {
	case !isAny(err, rejected):
		return err
	case len(sent) == 1:
		return refused(&sent[0], err)
	case isAny(err, tooLong):
		p.most = p.bytes
	}
	return nil
}

// inPortions calls write, which makes one try and returns how many changes were taken, until none is left.
func inPortions(ctx context.Context, logger *slog.Logger, whom string, changes []region.Change, write func(context.Context, []region.Change) (int, error)) (err error) {
	for len(changes) > 0 && err == nil {
		err = retry(ctx, logger, whom, func() error {
			count, err := write(ctx, changes)
			changes = changes[count:]
			return err
		})
	}
	return err
}
