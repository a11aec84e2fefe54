package port

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"quarry.example/quarry/internal/transport/accept"
	"quarry.example/quarry/server/internal/serving/budget"
)

// spareTurnsPerSecond take about an eighth of a core.
const spareTurnsPerSecond = 1000

// Spare turns are for a process's requests that are never refused, when no budget has given them a turn. A connection's
// first needs none, so a probe that dials waits for no crowd. Only the head of the line reserves one, so those who leave it cost nothing.
var (
	spareTurns = rate.NewLimiter(spareTurnsPerSecond, spareTurnsPerSecond/10)
	spareLine  = semaphore.NewWeighted(1)
)

func awaitSpareTurn(ctx context.Context) {
	if spareLine.Acquire(ctx, 1) == nil {
		defer spareLine.Release(1)
		time.Sleep(spareTurns.Reserve().Delay())
	}
}

func hadTurn(ctx context.Context, client *budget.Client, cost, patience time.Duration) bool {
	return client != nil && client.Do(ctx, &budget.Job{Outside: cost}, time.Now().Add(patience)) == nil
}

// passedKey holds whether a request on a connection of Web has gone without a turn in the budget.
type passedKey struct{}

const (
	// A refusal costs refusalCost, and drainByteCost for each byte of the body. net/http reads up to drainedBytes of that, whatever the answer says.
	refusalCost, drainByteCost, drainedBytes = 120 * time.Microsecond, 3 * time.Nanosecond, 256 << 10
	refusalPatience                          = time.Second
)

// RefuseForOverload answers a request on Web once that has been paid for, so that a crowd which retries at once is paced too.
func RefuseForOverload(w http.ResponseWriter, r *http.Request, cause string) {
	PayForRefusal(r)
	http.Error(w, "overloaded: "+cause, http.StatusTooManyRequests)
}

// PayForRefusal is PaceRequest for a request that fails, and whose body may be unread.
func PayForRefusal(r *http.Request) {
	unread := int64(drainedBytes)
	if r.ContentLength >= 0 {
		unread = min(r.ContentLength, unread)
	}
	PaceRequest(r.Context(), refusalCost+time.Duration(unread)*drainByteCost, refusalPatience)
}

// PaceRequest has a request on Web wait for its turn in the budget, or else for a spare one.
func PaceRequest(ctx context.Context, cost, patience time.Duration) {
	if !hadTurn(ctx, budget.ClientOf(ctx), cost, patience) && ctx.Value(passedKey{}).(*atomic.Bool).Swap(true) {
		// Only a caller with a role gets to a second request. The lobby bounds its header meanwhile.
		account := accept.AccountOf(ctx)
		account.Recall()
		defer account.Admit()
		awaitSpareTurn(ctx)
	}
}
