package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/alarm"
)

// BenchmarkCommit offers three replicas, which share this process and its disk,
// a write of 1 KB each 250 µs: the rated load's 4 MB/s. It reports the wait from
// offering to applying. Run it with -benchtime 20000x for five seconds.
func BenchmarkCommit(b *testing.B) {
	for _, depth := range []int{1, 2, 4, 8} {
		b.Run(fmt.Sprint("depth=", depth), func(b *testing.B) { benchmarkCommit(b, Config{PipelineDepth: depth}, nil) })
	}
	b.Run("reads", func(b *testing.B) {
		benchmarkCommit(b, Config{}, func(ctx context.Context, r *replica) error {
			_, err := r.node.Barrier(ctx)
			return err
		})
	})
	// Every replica writes 130 MB snapshots without pause.
	for _, mb := range []int{40, 160, 10000} {
		b.Run(fmt.Sprint("snapshots at MB/s=", mb), func(b *testing.B) {
			benchmarkCommit(b, Config{BackgroundBytesPerSecond: mb << 20}, func(ctx context.Context, r *replica) error {
				_, err := r.node.Backup(ctx, io.Discard)
				return err
			})
		})
	}
}

// BenchmarkLongestEntry reports how long the longest entry takes to commit. Those behind it wait as long.
func BenchmarkLongestEntry(b *testing.B) {
	defer runtime.KeepAlive(make([]byte, 192<<20))
	leader := benchmarkCluster(b, Config{}).leader()
	var waits []time.Duration
	for b.Loop() {
		time.Sleep(300 * time.Millisecond) // for the next segments to be prepared
		began := time.Now()
		require.NoError(b, leader.write(MaxEntryBytes))
		waits = append(waits, time.Since(began))
	}
	reportWaits(b, waits)
}

func benchmarkCluster(b *testing.B, config Config) (c cluster) {
	for range 3 {
		r := newReplica(b)
		config.Dir, config.Dial, config.Logger = r.config.Dir, r.config.Dial, r.config.Logger
		r.config, r.padding = config, 130<<20
		c = append(c, r.start())
	}
	c.init()
	return c
}

func reportWaits(b *testing.B, waits []time.Duration) {
	slices.Sort(waits)
	for name, q := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(waits[int(q*float64(len(waits)-1))].Seconds()*1000, name)
	}
}

func benchmarkCommit(b *testing.B, config Config, background func(context.Context, *replica) error) {
	// A real replica has a floor under its collector's pace too.
	defer runtime.KeepAlive(make([]byte, 192<<20))
	c := benchmarkCluster(b, config)
	leader := c.leader()
	// The first two snapshots have no retired file to take over.
	for i := 0; background != nil && i < 2*len(c); i++ {
		require.NoError(b, leader.write(1))
		require.NoError(b, background(b.Context(), c[i%len(c)]))
	}
	ctx, cancel := context.WithCancel(b.Context())
	var tasks, writes sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	for _, r := range c {
		tasks.Go(func() {
			for background != nil && background(ctx, r) == nil {
				runtime.Gosched()
			}
		})
	}
	clock, err := alarm.New()
	require.NoError(b, err)
	defer clock.Close()
	waits, failures := make([]time.Duration, b.N), make([]error, b.N)
	began, cpu := time.Now(), cpuTime(b)
	b.ResetTimer()
	for i := range b.N {
		offered := began.Add(time.Duration(i) * 250 * time.Microsecond)
		clock.WaitUntil(offered)
		writes.Go(func() {
			failures[i] = leader.write(1000)
			waits[i] = time.Since(offered)
		})
	}
	writes.Wait()
	b.StopTimer()
	require.NoError(b, errors.Join(failures...))
	reportWaits(b, waits)
	b.ReportMetric(float64(cpuTime(b)-cpu)/float64(time.Since(began)), "cores")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
