// Package worker is the simulator's store host and load processes. A worker dials the coordinator
// and then serves it net/rpc on that connection, so the exported methods of Host and Load have that
// package's form. The coordinator calls Assign before any of them but the clock's.
package worker

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"log/slog"
	"runtime"
	"runtime/pprof"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/hugepages"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/serving/port"
	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// Protocol opens a connection to the coordinator.
	Protocol = "QSW1"
	// Service is the name under which workers and keepers serve their methods.
	Service = "Sim"
)

// None is the arguments or the reply of a method that has none.
type None = struct{}

// Identity is how a process introduces itself.
type Identity struct {
	// Role is one of localcluster's.
	Role string
	// Keeper says that this is not the process itself, but a fleet machine's keeper of it.
	Keeper bool
	// Index is the process's among those of its role.
	Index int
	// Name tells a keeper's machine from the others.
	Name string
	// Address is where the process listens.
	Address string
}

// Config is a worker's command line.
type Config struct {
	Coordinator string
	Role        string
	Index       int
	// Dir and Listen are a store host's.
	Dir, Listen string
	TLS         *tls.Config
	Logger      *slog.Logger
}

// Run works for the coordinator until it hangs up, or ctx ends.
func Run(ctx context.Context, config Config) error {
	port.ReserveDescriptors()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	b := base{config: config, ctx: ctx, fail: fail, clock: measure.NewClock()}
	var service any = &Load{base: b}
	if config.Role == localcluster.RoleStoreHost {
		service = &Host{base: b}
	}
	return Serve(ctx, config.Coordinator, config.TLS, service)
}

// base is what both kinds of worker have.
type base struct {
	config   Config
	ctx      context.Context
	fail     context.CancelCauseFunc
	clock    *measure.Clock
	assigned Assignment
	workload *workload.Workload
	keys     *keyspace.Map
	client   *client.Client
}

// Shares is a load worker's part of each kind of work.
type Shares struct {
	Paced, Eager, Subscribers, Bystanders, Abusers workload.Share
}

// HasRouters reports whether the worker issues any reads.
func (s Shares) HasRouters() bool { return s.Paced.Of+s.Eager.Of > 0 }

// Assignment tells a worker of the run.
type Assignment struct {
	// Workload is in JSON.
	Workload  []byte
	Origin    keyspace.Origin
	Endpoints []string
	// Feeds has the stores take writes whatever the workload says.
	Feeds bool
	// Zero is when the load began, for a store host that is restarted during it.
	Zero time.Duration
	Shares
	// Processors is the most threads to run at once. With many idle ones, Go spends more on waking
	// them for each message than on the message.
	Processors int
}

func (b *base) assign(a *Assignment) (err error) {
	b.assigned, b.workload = *a, new(workload.Workload)
	if err := json.Unmarshal(a.Workload, b.workload); err != nil {
		return err
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), a.Processors))
	hugepages.ForHeap(b.workload.Cluster.Regions * BytesPerRegion)
	b.keys = keyspace.NewAt(b.workload, a.Origin)
	b.client, err = b.connect()
	return err
}

// economize spares the machine's cores until the load ends. An event brings work faster than a process gets its processors back.
func (b *base) economize(zero time.Duration) {
	if len(b.workload.Events) > 0 {
		return
	}
	ctx, cancel := context.WithTimeout(b.ctx, measure.NewSchedule(b.workload, zero).Load.To-b.clock.Now())
	go func() {
		defer cancel()
		alarm.Economize(ctx)
	}()
}

func (b *base) connect() (*client.Client, error) { return client.New(b.clientConfig()) }

func (b *base) clientConfig() client.Config {
	return client.Config{Endpoints: b.assigned.Endpoints, TLS: b.config.TLS}
}

// Identify introduces the worker.
func (b *base) Identify(_ None, id *Identity) error {
	*id = Identity{Role: b.config.Role, Index: b.config.Index}
	return nil
}

// Reading is a worker's two clocks at one moment.
type Reading struct {
	Run  time.Duration
	Wall time.Time
}

// ReadClock reads the worker's clocks.
func (b *base) ReadClock(_ None, r *Reading) error {
	now := time.Now()
	*r = Reading{b.clock.Of(now), now}
	return nil
}

// AdvanceClock corrects the run's clock.
func (b *base) AdvanceClock(by time.Duration, _ *None) error {
	b.clock.Advance(by)
	return nil
}

// Profile takes the worker's CPU profile.
func (b *base) Profile(length time.Duration, profile *[]byte) (err error) {
	*profile, err = TakeProfile(length)
	return err
}

// TakeProfile returns this process's CPU profile over the next length of time.
func TakeProfile(length time.Duration) ([]byte, error) {
	var taken bytes.Buffer
	if err := pprof.StartCPUProfile(&taken); err != nil {
		return nil, err
	}
	time.Sleep(length)
	pprof.StopCPUProfile()
	return taken.Bytes(), nil
}
