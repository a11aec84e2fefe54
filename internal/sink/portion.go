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
	// grown says that no request has yet had its present length. If that one fails, spacing doubles, and as many must succeed
	// before the next try: held counts them down. So only a length that fails again and again, between shorter ones that pass, is avoided.
	grown         bool
	spacing, held int
}

// mostSpacing bounds how long a destination that has mended goes on getting short requests.
const mostSpacing = 64

// taken notes that a full request has succeeded.
func (p *portion) taken(took time.Duration) {
	if p.grown {
		p.spacing = 0
	}
	if p.held > 0 {
		p.held--
		return
	}
	growth := min(max(p.budget.Seconds()/took.Seconds(), 1), 2)
	longer := min(int(float64(p.bytes+1)*growth), p.most)
	p.bytes, p.grown = longer, longer > p.bytes
}

// failed halves the portion after a request has failed with err. It returns nil if the next can go at once.
func (p *portion) failed(sent []region.Change, bytes int, err error) error {
	if p.spacing = min(2*p.spacing+1, mostSpacing); !p.grown {
		p.spacing = 0
	}
	p.bytes, p.grown, p.held = min(p.bytes, bytes/2), false, p.spacing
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
