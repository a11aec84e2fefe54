package storehost

import (
	"fmt"
	"sync/atomic"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/grpcreporter"
	"quarry.example/quarry/server/internal/sim/workload"
)

// maxUnanswered is how many of a host's reports may wait for answers: 8 s of them at 250,000 a second.
// Past its share of that, a store skips its heartbeats. Otherwise a long overload would take all memory.
const maxUnanswered = 1 << 21

// reportSender is the Go client's Reporter, or one on plain gRPC.
type reportSender interface {
	Heartbeat(report *region.Report, tag uint64) error
	Announce(pieces []region.Report, tag uint64) error
	Flush()
	Close()
}

// reporter is a store's connection to the metadata service. A killed store comes back with a new one.
type reporter struct {
	reportSender
	unanswered atomic.Int64
	killed     atomic.Bool
	// own is nil if the store shares its host's client.
	own *client.Client
}

func (r *reporter) Close() {
	r.reportSender.Close()
	if r.own != nil {
		r.own.Close()
	}
}

// reporterFactory returns a function that connects a store. An invalid report is passed to fail.
func reporterFactory(cfg *Config, fail func(error)) func(store uint64) *reporter {
	return func(store uint64) *reporter {
		r := &reporter{}
		onAnswers := func(answers []client.Answer) {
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
			cfg.Reports.Answered(store, answers)
			r.unanswered.Add(-int64(len(answers)))
		}
		through := cfg.Client
		// A client chooses one gateway. A dozen hosts that chose for all their stores would leave one gateway with half of them.
		if cfg.Workload.Cluster.Gateways > 0 {
			var err error
			if r.own, err = client.New(client.Config{Endpoints: cfg.Endpoints, TLS: cfg.TLS}); err != nil {
				fail(err)
			} else {
				through = r.own
			}
		}
		if h := &cfg.Workload.Heartbeats; h.Protocol == workload.ProtocolGRPC {
			r.reportSender = grpcreporter.New(grpcreporter.Config{
				Client: cfg.Client, Cluster: client.Config{Endpoints: cfg.Endpoints, TLS: cfg.TLS}, Alone: h.Tick == 0, OnAnswers: onAnswers,
			})
		} else {
			r.reportSender = through.NewReporter(client.ReporterConfig{MaxPending: 2 * maxUnanswered, OnAnswers: onAnswers})
		}
		return r
	}
}
