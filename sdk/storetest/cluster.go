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

// startCluster runs a replica and a feed server on loopback, for the length of the test.
func startCluster(t *testing.T, quarry string) (endpoint string, restartFeed func()) {
	dir := t.TempDir()
	command := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), quarry, args...)
		// These would aim it at a real cluster.
		cmd.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool { return strings.HasPrefix(setting, "QUARRY_") })
		cmd.Stderr = t.Output()
		return cmd
	}
	serve := func(args ...string) (stop func()) {
		cmd := command(append(args, "--log-level=warn")...)
		must(t, cmd.Start())
		stop = sync.OnceFunc(func() {
			_ = cmd.Process.Kill()
			_ = cmd.Wait()
		})
		t.Cleanup(stop)
		return stop
	}
	endpoint = freeAddress(t)
	serve("meta", "--data", filepath.Join(dir, "meta"), "--listen", endpoint)
	must(t, command("init", endpoint, "--timeout", patience.String()).Run())
	feed := []string{"feed", "--listen", freeAddress(t), "--endpoints", endpoint, "--data"}
	stopFeed := serve(append(feed, filepath.Join(dir, "feed"))...)
	return endpoint, func() {
		stopFeed()
		stopFeed = serve(append(feed, t.TempDir())...)
	}
}

func freeAddress(t *testing.T) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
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
		if time.Since(began) > patience {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}
