package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/server/internal/serving/budget"
)

// charged returns what a request is charged, by how long a thousand take with a share of one core, on a simulated clock.
func charged(t *testing.T, handler func() http.Handler, body string, status int) (each time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const requests = 1000
		b := budget.New(budget.Limits{Connections: 1, OpenBytes: 1 << 20, RequestBytes: 32 << 20, AnswerBytes: 1 << 20}, func([]*budget.Job) {})
		b.SetShares(1, 1)
		ctx, leave := b.Join(t.Context())
		defer leave()
		began := time.Now()
		for range requests {
			answer := httptest.NewRecorder()
			handler().ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/lookup", strings.NewReader(body)))
			require.Equal(t, status, answer.Code)
		}
		each = time.Since(began) / requests
	})
	return each
}

func TestARefusalPaysForTheBodyThatItCausesToBeRead(t *testing.T) {
	full := func() http.Handler { return (&Server{running: fairshare.NewPool(0)}).limited(nil) }
	short, long := charged(t, full, "{}", http.StatusTooManyRequests), charged(t, full, strings.Repeat(" ", 200<<10), http.StatusTooManyRequests)
	require.Greater(t, short, 100*time.Microsecond)
	require.Greater(t, long, 5*short)
}

func TestARequestThatHasBeenDecodedIsNotRefusedItsAnswer(t *testing.T) {
	reading := func() http.Handler {
		return sizedBodies(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			// The share is in debt for the decoding until after this deadline.
			require.NoError(t, budget.ClientOf(r.Context()).Do(r.Context(), &budget.Job{Large: true}, time.Now().Add(time.Millisecond)))
		}))
	}
	charged(t, reading, strings.Repeat(`{"id":1},`, 2000), http.StatusOK)
}

func TestABodyOfManyShortQueriesPaysForEachBeforeItIsDecoded(t *testing.T) {
	sized := func() http.Handler { return sizedBodies(http.NotFoundHandler()) }
	for _, queries := range []int{1000, 2000} {
		body := `{"queries":[` + strings.Repeat(`{"id":1},`, queries) + `{}]}`
		require.Greater(t, charged(t, sized, body, http.StatusNotFound), time.Duration(queries)*2*time.Microsecond)
	}
	require.Zero(t, charged(t, sized, `{"queries":[{"id":1}]}`, http.StatusNotFound))
}

func TestARequestThatFailsBeforeItIsAReadPaysAllTheSame(t *testing.T) {
	answering := func(status int) func() http.Handler {
		return func() http.Handler {
			return paced(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		}
	}
	for _, status := range []int{http.StatusTemporaryRedirect, http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound} {
		require.Greater(t, charged(t, answering(status), "{}", status), 100*time.Microsecond, status)
	}
	require.Zero(t, charged(t, answering(http.StatusOK), "{}", http.StatusOK), "a read pays for itself")
}
