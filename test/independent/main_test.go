// Package independent checks Quarry's promises from outside. Its clients record what they send and
// get back while real processes fail, and the record is then held against the documents. It must
// use none of the product's own checkers or models. README.md lists the promises.
package independent

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"quarry.example/quarry/server/internal/cli"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

var (
	seed   = flag.Uint64("seed", 1, "fixes the faults, their order and length, and each client's choices")
	rounds = flag.Int("rounds", 0, "how often to go through every fault, with three and five replicas; 0 is a short run")
	keep   = flag.String("keep", "", "a folder in which to leave the processes' data and logs")
)

// patience bounds each wait for something that must happen. Running out of it is a finding.
const patience = time.Minute

func TestMain(m *testing.M) {
	switch {
	case !localcluster.IsChild():
		// Up to a dozen processes of each cluster share the machine.
		if err := os.Setenv("GOMAXPROCS", "2"); err != nil {
			panic(err)
		}
		os.Exit(m.Run())
	case os.Args[1] == storeHostCommand:
		fmt.Fprintln(os.Stderr, runStoreHost(os.Args[2:]))
		os.Exit(1)
	default:
		os.Exit(cli.Main(os.Args[1:]))
	}
}

func long() bool { return *rounds > 0 }

func random(stream int) *rand.Rand { return rand.New(rand.NewPCG(*seed, uint64(stream))) }

func oneOf[T any](rng *rand.Rand, items []T) T { return items[rng.IntN(len(items))] }

var began = time.Now()

// now is the one monotonic clock of every record.
func now() time.Duration { return time.Since(began) }

// rest paces load or holds a fault, and reports whether ctx still runs.
func rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// pace is the pause between one client's calls.
func pace() time.Duration {
	if long() {
		return 4 * time.Millisecond
	}
	return 20 * time.Millisecond
}

// tape is a list that many goroutines add to.
type tape[T any] struct {
	mu    sync.Mutex
	items []T
}

func (t *tape[T]) add(items ...T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.items = append(t.items, items...)
}

func (t *tape[T]) all() []T {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.items)
}

// crowd is a set of clients that stop together.
type crowd struct {
	sync.WaitGroup
	ctx    context.Context
	cancel context.CancelFunc
}

func newCrowd(ctx context.Context, t *testing.T) *crowd {
	c := &crowd{}
	c.ctx, c.cancel = context.WithCancel(ctx)
	t.Cleanup(c.stop)
	return c
}

// repeat calls step again and again, with pauses.
func (c *crowd) repeat(pause time.Duration, step func()) {
	c.Go(func() {
		for rest(c.ctx, pause) {
			step()
		}
	})
}

func (c *crowd) stop() {
	c.cancel()
	c.Wait()
}

// findings holds, for each check that failed, its first few cases.
type findings map[string][]string

func (f findings) add(check, format string, args ...any) {
	if len(f[check]) < 3 {
		f[check] = append(f[check], fmt.Sprintf(format, args...))
	}
}

func (f findings) report(t *testing.T) {
	t.Helper()
	for check, cases := range f {
		for _, text := range cases {
			t.Errorf("%s: %s", check, text)
		}
	}
}
