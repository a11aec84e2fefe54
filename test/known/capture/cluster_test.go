//go:build known

// Package cases shows faults on the way from stores into feed servers. Each test asserts a promise, so it
// fails while its bug is there. Replicas and feed servers are the real programs, as processes of their own.
// The stores are in the test, on the public library, and keep the obligations of docs/storefeed.md.
package cases

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// patience bounds the wait for anything that normally takes a fraction of a second.
const patience = 15 * time.Second

// longPatience is for what must come, however busy the machine is.
const longPatience = 2 * time.Minute

// limitIf returns how long a case waits before it calls a feed stalled, or else how long its control does.
func limitIf(triggered bool) time.Duration {
	if triggered {
		return 10 * time.Second
	}
	return longPatience
}

// cluster is one test's processes, and a client of them.
type cluster struct {
	*client.Client
	t   *testing.T
	ctx context.Context
	// host is a loopback address of the test's own, so that nobody takes a stopped process's port.
	host    string
	replica *process
	disk    *disk
	version atomic.Uint64
}

type process struct {
	t                    *testing.T
	address, folder, log string
	args                 []string
	cmd                  *exec.Cmd
	pid                  atomic.Int64
	// front, unless it is empty, is where the others reach it.
	front string
}

// newCluster founds a cluster of one replica. Each of prepare is applied to that before it starts.
func newCluster(t *testing.T, prepare ...func(*cluster, *process)) *cluster {
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	k := &cluster{t: t, ctx: ctx, host: fmt.Sprintf("127.13.%d.%d", rand.N(250), 1+rand.N(250)), disk: new(disk)}
	k.replica = k.newProcess("meta")
	for _, change := range prepare {
		change(k, k.replica)
	}
	k.replica.start()
	k.mustRun("init", k.replica.listed())
	k.Client = k.connect()
	k.now() // A client learns the cluster's ID from its first call.
	// The tests pick their region IDs from these.
	_, err := k.AllocateIDs(ctx, 1<<20)
	must(t, err)
	return k
}

func (k *cluster) connect() *client.Client {
	c, err := client.New(client.Config{Endpoints: []string{k.replica.listed()}})
	must(k.t, err)
	k.t.Cleanup(c.Close)
	return c
}

func (k *cluster) startFeed(flags ...string) *process {
	return k.join(k.newProcess("feed", flags...))
}

// join starts a feed server, and waits until it is listed.
func (k *cluster) join(p *process) *process {
	p.args = append(p.args, "--endpoints", k.replica.listed(), "--advertise", p.listed())
	p.start()
	eventually(k.t, "the feed server is listed", func() bool {
		listed, _ := k.FeedServers(k.ctx)
		return slices.Contains(listed, p.listed())
	})
	return p
}

// awaitShards waits until the feed servers given, and no others, each hold a shard and have caught up with it.
func (k *cluster) awaitShards(feeds ...*process) {
	k.t.Helper()
	done := within(2*patience, func() bool {
		directory, _ := k.FeedDirectory(k.ctx)
		ready := 0
		for _, server := range directory.GetServers() {
			if server.GetCaughtUp() && slices.ContainsFunc(feeds, func(p *process) bool { return p.listed() == server.GetAddress() }) {
				ready++
			}
		}
		return ready == len(feeds) && len(directory.GetShards().GetShards()) == len(feeds)
	})
	if !done {
		k.t.Fatalf("set-up: %d feed servers did not share the keys", len(feeds))
	}
}

// roles returns the holder and the standby of a key's shard, and the other feed servers.
func (k *cluster) roles(key string, feeds ...*process) (holder, standby *process, others []*process) {
	directory, err := k.FeedDirectory(k.ctx)
	must(k.t, err)
	shards := directory.GetShards().GetShards()
	for i, shard := range shards {
		if !(region.Range{Start: shard.GetRange().GetStart(), End: shard.GetRange().GetEnd()}).Contains([]byte(key)) {
			continue
		}
		for _, p := range feeds {
			switch p.listed() {
			case shard.GetServer():
				holder = p
			case shards[(i+len(shards)-1)%len(shards)].GetServer():
				standby = p
			default:
				others = append(others, p)
			}
		}
	}
	return holder, standby, others
}

// dial returns a gRPC connection to one process, as a client in another language would have.
func (k *cluster) dial(p *process) *grpc.ClientConn {
	conn, err := grpc.NewClient(p.address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(32<<20)))
	must(k.t, err)
	k.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (k *cluster) listen() net.Listener {
	listener, err := net.Listen("tcp", k.host+":0")
	must(k.t, err)
	return listener
}

func (k *cluster) newProcess(command string, flags ...string) *process {
	listener, dir := k.listen(), k.t.TempDir()
	defer listener.Close()
	p := &process{
		t: k.t, address: listener.Addr().String(), args: append([]string{command}, flags...),
		folder: filepath.Join(dir, "data"), log: filepath.Join(dir, "log"),
	}
	k.t.Cleanup(p.kill)
	return p
}

// listed returns the address by which the cluster knows the process.
func (p *process) listed() string {
	return cmp.Or(p.front, p.address)
}

func (p *process) start() *process {
	log, err := os.OpenFile(p.log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	must(p.t, err)
	defer log.Close()
	cmd := quarry(context.Background(), p.t, append(slices.Clone(p.args), "--listen", p.address, "--data", p.folder)...)
	cmd.Stdout, cmd.Stderr = log, log
	must(p.t, cmd.Start())
	p.cmd = cmd
	p.pid.Store(int64(cmd.Process.Pid))
	return p
}

func (p *process) kill() {
	if p.cmd != nil {
		_ = p.cmd.Process.Kill()
		_ = p.cmd.Wait()
		p.cmd = nil
	}
}

func quarry(ctx context.Context, t *testing.T, args ...string) *exec.Cmd {
	binary := os.Getenv("QUARRY_BIN")
	if binary == "" {
		t.Fatal("QUARRY_BIN must name a quarry binary")
	}
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Env = []string{"GOMAXPROCS=4"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (k *cluster) run(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(k.ctx, 2*patience)
	defer cancel()
	cmd := quarry(ctx, k.t, args...)
	cmd.Env = append(cmd.Env, "QUARRY_ENDPOINTS="+k.replica.listed())
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func (k *cluster) mustRun(args ...string) string {
	k.t.Helper()
	output, err := k.run(args...)
	if err != nil {
		k.t.Fatalf("quarry %s: %v\n%s", strings.Join(args, " "), err, output)
	}
	return output
}

// lag returns what `quarry lag` says, for a failure's message.
func (k *cluster) lag() string {
	output, _ := k.run("lag")
	return output
}

func (k *cluster) now() region.Timestamp {
	k.t.Helper()
	now, err := k.Timestamp(k.ctx)
	must(k.t, err)
	return now
}

func keys(start, end string) region.Range {
	return region.Range{Start: []byte(start), End: []byte(end)}
}

// place tells the map that a store leads a region.
func (k *cluster) place(id uint64, keys region.Range, leader uint64) {
	k.t.Helper()
	report := region.Report{Region: region.Region{
		ID: id, Range: keys, Epoch: region.Epoch{Version: k.version.Add(1)}, Leader: leader, Term: 1, Peers: []uint64{leader},
	}}
	answers := make(chan client.Answer, 1)
	reporter := k.NewReporter(client.ReporterConfig{OnAnswers: func(some []client.Answer) { answers <- some[0] }})
	defer reporter.Close()
	must(k.t, reporter.Announce([]region.Report{report}, 0))
	select {
	case answer := <-answers:
		must(k.t, answer.Err)
	case <-time.After(patience):
		k.t.Fatal("a report got no answer")
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func within(limit time.Duration, done func() bool) bool {
	for end := time.Now().Add(limit); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	if !within(patience, done) {
		t.Fatalf("not within %v: %s", patience, what)
	}
}
