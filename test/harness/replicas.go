package harness

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim/keeper"
)

// FirstReplica is where a local cluster in dir keeps its first replica's data.
func FirstReplica(dir string) string { return filepath.Join(dir, "meta-1") }

// HandOut hands out an ID and a timestamp.
func (c *Rig) HandOut() (uint64, region.Timestamp) {
	id, err := c.Client.AllocateIDs(c.T.Context(), 1000)
	require.NoError(c.T, err)
	timestamp, err := c.Client.Timestamp(c.T.Context())
	require.NoError(c.T, err)
	return id, timestamp
}

const (
	Day   = 24 * time.Hour
	Years = 5 * 365 * Day
)

func (c *Rig) Timestamp() region.Timestamp {
	_, timestamp := c.HandOut()
	return timestamp
}

var Alone = localcluster.Config{Replicas: 1, Unpinned: true}

// Restored founds a cluster on a backup. It is closed, unless the flags vouch for its floors.
func Restored(t *testing.T, backup string, flags ...string) *Rig {
	config := Alone
	config.Dir = t.TempDir()
	Succeeds(t, append([]string{"restore", backup, "--data", FirstReplica(config.Dir)}, flags...)...)
	return StartCluster(t, config)
}

// Lose kills every process of the cluster, so that a restore of it can open.
func (c *Rig) Lose() {
	for _, p := range c.Processes() {
		p.Kill()
	}
}

// Vouched is the flag by which a restored cluster without claims opens at once, at the usual floor.
func Vouched() string { return "--time-floor=" + time.Now().Add(time.Minute).Format(time.RFC3339) }

// Open names the stores that are left, or one without bounds, and registers them.
func (c *Rig) Open(stores ...client.Store) *Rig {
	if len(stores) == 0 {
		stores = []client.Store{{ID: 1, Address: "127.0.0.1:1"}}
	}
	var ids []string
	for _, s := range stores {
		require.NoError(c.T, c.NewClient(c.Endpoints()...).RegisterStore(c.T.Context(), s))
		ids = append(ids, fmt.Sprint(s.ID))
	}
	require.Contains(c.T, c.Quarry("survey", "--yes", "--stores", strings.Join(ids, ",")), "The cluster is open")
	return c
}

func ErrorOf[T any](_ T, err error) error { return err }

func (c *Rig) StartSpare() *localcluster.Process {
	c.T.Helper()
	spare, err := c.StartSpareReplica()
	require.NoError(c.T, err)
	return spare
}

func (c *Rig) MemberAddresses() (addresses []string) {
	for _, replica := range c.WaitHealthy() {
		if replica.ID != 0 {
			addresses = append(addresses, replica.Address)
		}
	}
	return addresses
}

// Registered returns the client of a process that has registered a store, and taken a timestamp.
func (c *Rig) Registered(store client.Store) *client.Client {
	process := c.NewClient(c.Endpoints()...)
	require.NoError(c.T, process.TakeOverStore(c.T.Context(), store))
	require.NoError(c.T, TakeTimestamp(c.T, process))
	return process
}

func TakeTimestamp(t *testing.T, process *client.Client) error {
	_, err := process.Timestamp(t.Context())
	return err
}

// PeerLink is the direction in which one member sends to another.
type PeerLink struct{ From, To uint64 }

// StartCuttableCluster returns three replicas, led by the first, and a switch for their links.
func StartCuttableCluster(t *testing.T) (c *Rig, setCut func(cut bool, links ...PeerLink)) {
	proxies := map[PeerLink]*keeper.Proxy{}
	c = StartCluster(t, localcluster.Config{PeerVia: func(from, to uint64, address string) (string, error) {
		proxy, err := keeper.NewProxy(t.Context(), address)
		if err != nil {
			return "", err
		}
		proxies[PeerLink{from, to}] = proxy
		return proxy.Address(), nil
	}})
	c.Quarry("member", "transfer", "1")
	return c, func(cut bool, links ...PeerLink) {
		for _, l := range links {
			proxies[l].SetCut(cut)
		}
	}
}

func Scrape(t *testing.T, p *localcluster.Process) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+p.HTTPAddr+"/metrics", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}
