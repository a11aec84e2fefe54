package storetest

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

// cluster is a replica and a feed server on loopback, for the length of the test.
type cluster struct {
	t                             *testing.T
	quarry, endpoint, feedAddress string
	stopReplica, stopFeed         func()
}

func startCluster(t *testing.T, quarry string) *cluster {
	c := &cluster{t: t, quarry: quarry, endpoint: freeAddress(t), stopFeed: func() {}}
	c.found(t.TempDir())
	c.feedAddress = freeAddress(t)
	c.restartFeed()
	return c
}

func (c *cluster) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(c.t.Context(), c.quarry, args...)
	// These would aim it at a real cluster.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool { return strings.HasPrefix(setting, "QUARRY_") })
	cmd.Stderr = c.t.Output()
	return cmd
}

func (c *cluster) serve(args ...string) (stop func()) {
	cmd := c.command(append(args, "--log-level=warn")...)
	// A memo would stay in the machine's memory after the test.
	cmd.Env = append(cmd.Environ(), "QUARRY_MEMO_DIR=off")
	must(c.t, cmd.Start())
	stop = sync.OnceFunc(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	c.t.Cleanup(stop)
	return stop
}

func (c *cluster) found(dir string) {
	c.stopReplica = c.serve("meta", "--data", dir, "--listen", c.endpoint)
	must(c.t, c.command("init", c.endpoint, "--timeout", patience.String()).Run())
}

// restartFeed starts a feed server that has only the stores to go by.
func (c *cluster) restartFeed() {
	c.stopFeed()
	c.stopFeed = c.serve("feed", "--listen", c.feedAddress, "--endpoints", c.endpoint, "--data", c.t.TempDir())
}

func (c *cluster) backUp() (path string) {
	path = filepath.Join(c.t.TempDir(), "backup")
	must(c.t, c.command("backup", path, "--endpoints", c.endpoint, "--timeout", patience.String()).Run())
	return path
}

// restore replaces the cluster by one with no feed server.
func (c *cluster) restore(backup string) {
	c.stopReplica()
	c.stopFeed()
	dir := filepath.Join(c.t.TempDir(), "restored")
	must(c.t, c.command("restore", backup, "--data", dir, "--yes").Run())
	c.found(dir)
}

// freeAddress returns an address to listen at. A connection stays open on its port, which allows
// that, but keeps the system from giving the port to anyone else meanwhile.
func freeAddress(t *testing.T) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	dialled, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	must(t, err)
	t.Cleanup(func() { _ = dialled.Close() })
	accepted, err := listener.Accept()
	must(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	return listener.Addr().String()
}

func connect(t *testing.T, endpoint string) *client.Client {
	c, err := client.New(client.Config{Endpoints: []string{endpoint}, Timeout: patience})
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func await(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for began := time.Now(); !happened(); time.Sleep(10 * time.Millisecond) {
		if t.Failed() || time.Since(began) > patience {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}
