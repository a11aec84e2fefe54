package server_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

// BenchmarkTransports delivers 2,000 writes a second to 750 subscribers, and gives the CPU time of
// the server and the subscribers together for each delivery.
func BenchmarkTransports(b *testing.B) {
	const subscribers, writesPerStep, step = 750, 20, 10 * time.Millisecond
	for name, subscribe := range map[string]func(*world, *feedServer) func() (region.Timestamp, error){"framed": overFrames, "gRPC": overGRPC} {
		b.Run(name, func(b *testing.B) {
			w := newWorld(b)
			s := w.serve(changelog.Limits{})
			last := w.start + region.Timestamp(b.N*writesPerStep)
			var reading errgroup.Group
			for range subscribers {
				next := subscribe(w, s)
				reading.Go(func() error {
					for {
						if resolved, err := next(); err != nil || resolved >= last {
							return err
						}
					}
				})
			}
			before := cpuTime(b)
			b.ResetTimer()
			ticker := time.NewTicker(step)
			defer ticker.Stop()
			for range b.N {
				<-ticker.C
				w.write(writesPerStep, writesPerStep, 125)
			}
			require.NoError(b, reading.Wait())
			b.ReportMetric(float64(cpuTime(b)-before)/float64(b.N*writesPerStep*subscribers), "cpu-ns/delivery")
		})
	}
}

func overFrames(w *world, _ *feedServer) func() (region.Timestamp, error) {
	f := w.follow(client.SubscribeOptions{})
	return func() (region.Timestamp, error) {
		batch, err := f.Next()
		return batch.Resolved, err
	}
}

func overGRPC(w *world, s *feedServer) func() (region.Timestamp, error) {
	conn, err := dial.GRPC(s.address, nil, security.Feed)
	require.NoError(w.t, err)
	w.t.Cleanup(func() { _ = conn.Close() })
	stream, err := quarryv1.NewFeedServiceClient(conn).Subscribe(w.ctx, &quarryv1.SubscribeRequest{After: uint64(w.start)})
	require.NoError(w.t, err)
	return func() (region.Timestamp, error) {
		response, err := stream.Recv()
		return region.Timestamp(response.GetResolved()), err
	}
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
