package consensus

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// patience is how long a test waits for what must eventually happen.
const patience = 30 * time.Second

// counter is an application whose state is the number of bytes ever logged.
type counter struct {
	appended     atomic.Uint64
	mu           sync.Mutex
	queue        []*write
	index, total uint64
	padding      int64 // added to each snapshot
	version      int
	unknown      string // an entry that it cannot apply
}

var errUnknown = errors.New("unknown command")

type write struct {
	data []byte
	done chan error
}

func (c *counter) Next() ([]byte, any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queue) == 0 {
		return nil, nil
	}
	batch := c.queue
	c.queue = nil
	var data []byte
	for _, w := range batch {
		data = append(data, w.data...)
	}
	return data, batch
}

func (c *counter) Apply(index uint64, data []byte, waiter any) error {
	if string(data) == c.unknown && data != nil {
		if waiter != nil {
			c.Lost(waiter, errUnknown)
		}
		return errUnknown
	}
	c.mu.Lock()
	if index != c.index+1 {
		panic(fmt.Sprintf("entry %d follows entry %d", index, c.index))
	}
	c.index, c.total = index, c.total+uint64(len(data))
	c.mu.Unlock()
	if waiter != nil {
		c.Lost(waiter, nil)
	}
	return nil
}

func (*counter) AllowedFor(uint64) bool { return true }

func (c *counter) Version() int { return c.version }

func (c *counter) Appended(index uint64, _ []byte) { c.appended.Store(index) }

func (*counter) Expect(uint64, []byte) {}

func (c *counter) Lost(waiter any, err error) {
	for _, w := range waiter.([]*write) {
		w.done <- err
	}
}

type counterSnapshot struct {
	total   uint64
	padding int64
}

func (s counterSnapshot) WriteTo(w io.Writer) (int64, error) {
	err := binary.Write(w, binary.LittleEndian, s.total)
	chunk := make([]byte, min(s.padding, 1<<16))
	for left := s.padding; left > 0 && err == nil; left -= int64(len(chunk)) {
		_, err = w.Write(chunk)
	}
	return 8 + s.padding, err
}
func (counterSnapshot) Close() {}

func (c *counter) Snapshot() Snapshot { return counterSnapshot{c.value(), c.padding} }

func (c *counter) Restore(index uint64, r *bufio.Reader) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.index = index
	return binary.Read(r, binary.LittleEndian, &c.total)
}

func (c *counter) value() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.total
}

// replica is a Node behind a loopback port that outlives its restarts.
type replica struct {
	t       testing.TB
	config  Config
	address string
	padding int64
	// reached and unknown are for the application of the next start.
	reached int
	unknown string

	// missCall makes it hang up on its next caller.
	missCall atomic.Bool

	mu   sync.Mutex
	node *Node
	app  *counter
	stop func() error
}

func newReplica(t testing.TB) *replica {
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	r := &replica{t: t, address: listener.Addr().String(), config: Config{
		Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler), SegmentBytes: 64 << 10, SnapshotBytes: 256 << 10,
		ElectionTimeout: 2 * time.Second, // tests share their machine
		Dial: func(ctx context.Context, _ uint64, addr string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, "tcp", addr)
		},
	}}
	go r.accept(listener)
	t.Cleanup(func() {
		require.NoError(t, listener.Close())
		if r.stop != nil {
			require.NoError(t, r.stop())
		}
	})
	return r
}

func (r *replica) accept(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		if node, _ := r.running(); node != nil && !r.missCall.Swap(false) {
			go node.ServePeer(conn, Caller{PassesFor: func(uint64, string) bool { return true }})
		} else {
			_ = conn.Close()
		}
	}
}

func (r *replica) running() (*Node, *counter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.node, r.app
}

func (r *replica) start() *replica {
	app := &counter{padding: r.padding, version: r.reached, unknown: r.unknown}
	node, err := Open(r.config, app)
	require.NoError(r.t, err)
	r.run(node, app)
	return r
}

func (r *replica) run(node *Node, app *counter) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- node.Run(ctx) }()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.node, r.app = node, app
	r.stop = sync.OnceValue(func() error {
		cancel()
		return <-result
	})
}

func (r *replica) wipe() {
	require.NoError(r.t, r.stop())
	require.NoError(r.t, os.RemoveAll(r.config.Dir))
}

func (r *replica) write(bytes int) error {
	node, app := r.running()
	w := &write{data: make([]byte, bytes), done: make(chan error, 1)}
	app.mu.Lock()
	app.queue = append(app.queue, w)
	app.mu.Unlock()
	node.Wake()
	return <-w.done
}

// read waits for the replica to answer a linearizable read.
func (r *replica) read() uint64 {
	r.t.Helper()
	eventually(r.t, func() bool {
		_, err := r.node.Barrier(r.t.Context())
		return err == nil
	})
	return r.app.value()
}

func eventually(t testing.TB, done func() bool) {
	t.Helper()
	require.Eventually(t, done, patience, 2*time.Millisecond)
}

type cluster []*replica

func newCluster(t testing.TB, size int) (c cluster) {
	for range size {
		c = append(c, newReplica(t).start())
	}
	c.init()
	// A founder that is still catching up would cause an election.
	for _, r := range c {
		r.read()
	}
	return c
}

// ledBy has this replica lead. A member that joins or restarts begins a new term, which any voter may win.
func (c cluster) ledBy(r *replica) *Node {
	eventually(r.t, func() bool {
		leader := c.leader()
		return leader == r || leader.node.TransferLeadership(r.t.Context(), r.node.Status().ID) == nil && c.leader() == r
	})
	return r.node
}

func (c cluster) addresses() (addresses []string) {
	for _, r := range c {
		addresses = append(addresses, r.address)
	}
	return addresses
}

func (c cluster) init() {
	ctx, cancel := context.WithTimeout(c[0].t.Context(), patience)
	defer cancel()
	require.NoError(c[0].t, c[len(c)-1].node.Init(ctx, c.addresses()))
}

// leader waits for a replica that leads and can prove it.
func (c cluster) leader() (leader *replica) {
	c[0].t.Helper()
	eventually(c[0].t, func() bool {
		for _, r := range c {
			_, err := r.node.Barrier(r.t.Context())
			if _, _, isSelf := r.node.Leader(); isSelf && err == nil {
				leader = r
			}
		}
		return leader != nil
	})
	return leader
}

func (c cluster) followers() (followers cluster) {
	leader := c.leader()
	for _, r := range c {
		if r != leader {
			followers = append(followers, r)
		}
	}
	return followers
}

// fill logs enough for several snapshots, and returns how much.
func (c cluster) fill() uint64 {
	const writes, each = 100, 10_000
	leader := c.leader()
	for range writes {
		require.NoError(leader.t, leader.write(each))
	}
	return writes * each
}
