//go:build thirdparty

package test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim"
)

func TestThirdPartyBrowser(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	// The same key as in dashboard.js.
	const markup = `<img src=x onerror="document.title='ran'">`
	announce(t, c.Client, regionOf(1<<40, "", markup, 2, 5), regionOf(1<<41, markup, "a", 2, 5))
	c.startLoad()
	_, err := c.StartFeed()
	require.NoError(t, err)
	output(t, browser(c, "dashboard.js"))
}

func TestThirdPartyBrowserWithLongKeys(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	const regions = 600
	key := func(i uint64) string {
		if i%regions == 0 {
			return ""
		}
		return fmt.Sprintf("%s%04d", strings.Repeat("table/", 83)[:496], i)
	}
	for i := range uint64(regions) {
		announce(t, c.Client, regionOf(i+1, key(i), key(i+1), 2, 1000))
	}
	for range 2 {
		_, err := c.StartFeed()
		require.NoError(t, err)
	}
	output(t, browser(c, "ways.js"))
}

// Each case of failures.js gets a healthy cluster, and prints the faults that it wants.
func TestThirdPartyBrowserOnAFailingCluster(t *testing.T) {
	for _, name := range []string{"killed replica", "frozen replica", "no leader", "frozen stores", "frozen relay", "frozen feed servers", "slow lookup"} {
		t.Run(name, func(t *testing.T) {
			c := startWithSimulatedStores(t)
			script := browser(c, "failures.js", name)
			script.Stderr = t.Output()
			requests, err := script.StdoutPipe()
			require.NoError(t, err)
			replies, err := script.StdinPipe()
			require.NoError(t, err)
			require.NoError(t, script.Start())
			for lines := bufio.NewScanner(requests); lines.Scan(); {
				action, target, _ := strings.Cut(lines.Text(), " ")
				c.inject(action, target)
				fmt.Fprintln(replies, "done")
			}
			require.NoError(t, script.Wait())
		})
	}
}

// browser returns the command that runs a script of test/browser on the leader's dashboard.
func browser(c *cluster, script string, args ...string) *exec.Cmd {
	chromium, err := exec.LookPath("chromium")
	require.NoError(c.t, err)
	return command(c.t, "browser", "node", append([]string{script, chromium, "http://" + c.leader().HTTPAddr}, args...)...)
}

// startWithSimulatedStores starts two feed servers, and stores that send 300 heartbeats a second.
func startWithSimulatedStores(t *testing.T) *cluster {
	dir := t.TempDir()
	c := startCluster(t, localcluster.Config{Dir: dir})
	for range 2 {
		_, err := c.StartFeed()
		require.NoError(t, err)
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "stores.json"), []byte(`{"Stores": 3, "Hosts": 1, "Regions": 3000}`), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	ready, ended := make(chan struct{}), make(chan error, 1)
	go func() { ended <- sim.Demo(ctx, c.Cluster, sim.DemoConfig{Dir: dir}, func() { close(ready) }, nil) }()
	select {
	case <-ready:
	case err := <-ended:
		require.FailNow(t, "the stores did not start", "%v", err)
	}
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-ended)
	})
	return c
}

// inject acts on the processes that have the target as their role or as one of their addresses.
func (c *cluster) inject(action, target string) {
	for _, p := range c.Processes() {
		if target != p.Role && target != p.Addr && target != p.HTTPAddr {
			continue
		}
		switch action {
		case "kill":
			p.Kill()
		case "start":
			require.NoError(c.t, p.Start())
		case "pause":
			p.Pause()
		case "resume":
			p.Resume()
		default:
			require.FailNow(c.t, "unknown action", action)
		}
	}
}
