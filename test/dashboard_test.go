//go:build thirdparty

package test

import (
	"bufio"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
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

func TestThirdPartyBrowserOnAReplicaThatIsCutOff(t *testing.T) {
	c, setCut := startCuttableCluster(t)
	setCut(true, peerLink{3, 1}, peerLink{3, 2}, peerLink{1, 3}, peerLink{2, 3})
	output(t, browser(c, "cutoff.js", c.Replicas[0].Addr, c.Replicas[2].Addr, "http://"+c.Replicas[2].HTTPAddr))
}

func TestThirdPartyBrowserShowsWhatTheMapHolds(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	for _, id := range []uint64{2, 4} {
		c.registered(client.Store{ID: id, Address: "127.0.0.1:1"})
	}
	large, small := regionOf(1, "", "m", 1, 1015<<20), regionOf(2, "m", "", 3, 5<<20)
	large.Peers, small.Peers = []uint64{1, 2}, []uint64{2, 3}
	announce(t, c.Client, large, small)
	removed := c.Replicas[slices.IndexFunc(c.Replicas, func(p *localcluster.Process) bool { return p != c.leader() })]
	c.quarry("member", "remove", fmt.Sprint(c.waitHealthy().IDAt(removed.Addr)))
	output(t, browser(c, "truth.js", "http://"+removed.HTTPAddr))
}

func TestThirdPartyBrowserFindsTroubleAmong600Stores(t *testing.T) {
	const stores, full, down, hot = 600, 300, 400, 500
	c := startCluster(t, localcluster.Config{Replicas: 1})
	pieces := c.announcePieces(stores, stores, 1)
	for _, r := range slices.Delete(slices.Clone(pieces), down-1, down) {
		free, reads := 20+r.ID%50, 1
		switch r.ID {
		case full:
			free = 1
		case hot:
			reads = 200
		}
		c.runMetered(c.Client, client.StoreConfig{
			ID: r.ID, Capacity: func() (uint64, uint64, error) { return 100 << 30, free<<30 + 1<<20, nil },
			Obey: func(context.Context, client.Order) error { return nil },
		}, func(m *client.Meter) {
			for range reads {
				m.Read(r.ID, fmt.Appendf(nil, "%s<b>", r.Range.Start), 0)
			}
		})
	}
	order := client.Order{Region: pieces[6].Region, Purpose: "to cool a store", Steps: []client.Step{{Kind: client.TransferLeader, Store: 8}}}
	require.Eventually(t, func() bool {
		added, err := c.Client.AddOrders(t.Context(), []client.Order{order})
		return err == nil && added[0].Err == nil
	}, patience, 100*time.Millisecond)
	c.awaitVerdict("starting with store 400")
	output(t, browser(c, "stores.js"))
}

// browser returns the command that runs a script of test/browser on the leader's dashboard.
func browser(c *cluster, script string, args ...string) *exec.Cmd {
	chromium, err := exec.LookPath("chromium")
	require.NoError(c.t, err)
	return command(c.t, "browser", "node", append([]string{script, chromium, "http://" + c.leader().HTTPAddr}, args...)...)
}
