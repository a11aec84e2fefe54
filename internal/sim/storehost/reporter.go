package storehost

import (
	"fmt"
	"sync/atomic"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// maxUnanswered is how many of one store's reports may wait. Further ones are never answered.
const maxUnanswered = 1 << 22

// reporter is a store's connection to the metadata service. A killed store comes back with a new one.
type reporter struct {
	*client.Reporter
	unanswered atomic.Int64
	killed     atomic.Bool
}

// reporterFactory returns a function that connects a store. An invalid report is passed to fail.
func reporterFactory(cluster *client.Client, observer ReportObserver, fail func(error)) func(store uint64) *reporter {
	return func(store uint64) *reporter {
		r := &reporter{}
		r.Reporter = cluster.NewReporter(client.ReporterConfig{MaxPending: maxUnanswered, OnAnswers: func(answers []client.Answer) {
			if r.killed.Load() {
				return
			}
			for i := range answers {
				a := &answers[i]
				a.Tag += uint64(a.Piece)
				if a.Verdict == region.Invalid {
					fail(fmt.Errorf("a report of store %d was refused: %w", store, a.Err))
				}
			}
			observer.Answered(store, answers)
			r.unanswered.Add(-int64(len(answers)))
		}})
		return r
	}
}
