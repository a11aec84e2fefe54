package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

// positionLife is how long a log position serves for new writes. With an older one, little would be left
// of the time for which the cluster remembers them.
const positionLife = 10 * time.Second

// writeIDs names a client's writes.
type writeIDs struct {
	client string
	count  atomic.Uint64
	heard  atomic.Pointer[heardPosition]
	// highest is the highest position in any answer, to reports too.
	highest atomic.Uint64
}

type heardPosition struct {
	position uint64
	at       time.Time
}

func (w *writeIDs) hear(trailer metadata.MD) {
	for _, text := range trailer[wire.PositionTrailer] {
		if position, err := strconv.ParseUint(text, 10, 64); err == nil {
			w.hearPosition(position)
		}
	}
}

func (w *writeIDs) hearPosition(position uint64) {
	w.heard.Store(&heardPosition{position, time.Now()})
	w.see(position)
}

func (w *writeIDs) see(position uint64) {
	for seen := w.highest.Load(); position > seen && !w.highest.CompareAndSwap(seen, position); {
		seen = w.highest.Load()
	}
}

func (w *writeIDs) next() wire.WriteID {
	id := wire.WriteID{Client: w.client, Write: strconv.FormatUint(w.count.Add(1), 10)}
	if heard := w.heard.Load(); heard != nil && time.Since(heard.at) < positionLife {
		id.After = heard.position
	}
	return id
}

// mayRepeat says whether a second try of a call to the leader is as good as the first.
func mayRepeat(request any) bool {
	switch request := request.(type) {
	case *quarryv1.SaveSubscriptionRequest:
		return request.GetWorker() != nil && request.GetSubscription().GetFencingToken() != 0
	case *quarryv1.AllocateTimestampsRequest, *quarryv1.RenewPlannerLeaseRequest,
		*quarryv1.AnswerSurveyRequest, *quarryv1.GetSurveyRequest, *quarryv1.FinishSurveyRequest, *quarryv1.GetLoadRequest, *quarryv1.GetHeatRequest,
		*quarryv1.GetRiskRequest:
		return true
	default:
		return false
	}
}

// sender makes one try of a unary call, and returns its trailer.
type sender func(ctx context.Context, conn *grpc.ClientConn) (metadata.MD, error)

// write is a call that takes effect once, however many tries it takes.
type write struct {
	ids  *writeIDs
	id   wire.WriteID
	send sender
	// inDoubt says that a try may have been saved, and settled that the last answer holds for them all.
	inDoubt, settled bool
	// bound says that a try may have been saved under id, so that no other may be used.
	bound bool
}

var (
	errMaybeSaved = refusal.Unavailable.Because("a try that had no clear answer may have been saved")
	errOutrun     = refusal.Overloaded.Because("this caller has more writes under way than the cluster remembers for it")
)

func (w *write) try(ctx context.Context, conn *grpc.ClientConn) error {
	// The first may only fetch a position.
	for range 2 {
		trailer, err := w.send(metadata.AppendToOutgoingContext(ctx, wire.WriteIDHeader, w.id.String()), conn)
		w.settled = len(trailer[wire.SettledTrailer]) > 0
		if err == nil {
			w.ids.hear(trailer)
			return nil
		}
		switch refused := refusal.From(err); {
		case refused.Reason == refusal.Unavailable:
			w.inDoubt, w.bound = true, w.id.After != 0
			return err
		case w.bound && refused.Cause == refusal.From(wire.ErrPositionAhead).Cause:
			// Another try may still be on its way, so the ID stays. Each try brings the log nearer.
			return refusal.Unavailable.Because("%s", refused.Cause)
		case refused.Reason != refusal.Forgotten || w.bound:
			return err
		}
		w.ids.hear(trailer)
		w.id = w.ids.next()
	}
	return errOutrun
}

// explain makes the call's error say so, if any try may have been saved.
func (w *write) explain(err error) error {
	switch {
	case err == nil || !w.inDoubt || w.settled && !errors.Is(err, context.DeadlineExceeded):
		return err
	case errors.Is(err, ErrUnavailable) || errors.Is(err, context.Canceled):
		return err
	case errors.Is(err, ErrOverloaded):
		// That would say that nothing was saved. It is retried until the time is up.
		return lateError{fmt.Errorf("%w; another was refused: %s", errMaybeSaved, refusal.From(err).Cause)}
	case errors.Is(err, refusal.Forgotten):
		return fmt.Errorf("%w, and the cluster no longer remembers", errMaybeSaved)
	default:
		return fmt.Errorf("%w (and %w)", err, errMaybeSaved)
	}
}
