// Package keeper does a workload's events to one process: it kills, freezes, wipes, rolls back,
// isolates and slows it. On one machine the coordinator has a Keeper for each process. In a fleet each machine
// runs its own, which the coordinator reaches by net/rpc; so the methods have that package's form.
// A Keeper runs only this program, in the role that its own command line gave it.
package keeper

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim/worker"
)

// Keeper looks after one process.
type Keeper struct {
	Process *localcluster.Process
	// Proxies carry a replica's connections to its peers, or a feed server's to stores, by their IDs.
	Proxies map[uint64]*Proxy
	// TLS is an administrator's, for taking profiles.
	TLS *tls.Config

	// front carries the connections that others make to the process, if events may slow them.
	front     *Proxy
	diskDelay atomic.Int64

	mu sync.Mutex
	// paused says that an order has frozen the process, and starving that a goroutine does so for the share stopped of the time.
	paused, starving bool
	stopped          float64
}

// Order is something to do to the process.
type Order int

// The orders.
const (
	Kill Order = iota
	Start
	Pause
	Resume
	// Wipe kills the process and empties its disk.
	Wipe
	// CopyDisk keeps a copy of the disk, and RollBack kills the process and puts that in its place.
	CopyDisk
	RollBack
)

// Do carries out an order.
func (k *Keeper) Do(order Order, _ *struct{}) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	p := k.Process
	k.paused = order == Pause
	earlier := p.DataDir + ".earlier"
	switch order {
	case Kill:
		p.Kill()
	case Start:
		return p.Start()
	case Pause:
		p.Pause()
	case Resume:
		p.Resume()
	case Wipe:
		return p.Wipe()
	case CopyDisk:
		p.Pause()
		defer p.Resume()
		return os.CopyFS(earlier, os.DirFS(p.DataDir))
	case RollBack:
		if err := p.Wipe(); err != nil {
			return err
		}
		return os.CopyFS(p.DataDir, os.DirFS(earlier))
	}
	return nil
}

// Detour starts a proxy to each of some peers, and returns the flags that make a process of that role use them.
func (k *Keeper) Detour(ctx context.Context, role string, peers map[uint64]string) (flags []string, err error) {
	flag := map[string]string{localcluster.RoleMeta: "peer-via", localcluster.RoleFeed: "store-via"}[role]
	k.Proxies = map[uint64]*Proxy{}
	for id, address := range peers {
		if k.Proxies[id], err = NewProxy(ctx, address); err != nil {
			return nil, err
		}
		flags = append(flags, fmt.Sprintf("--%s=%d=%s", flag, id, k.Proxies[id].Address()))
	}
	return flags, nil
}

// CutOff stops the process's connections to these peers, and lets those to all others go on.
func (k *Keeper) CutOff(peers []uint64, _ *struct{}) error {
	for id, proxy := range k.Proxies {
		proxy.SetCut(slices.Contains(peers, id))
	}
	return nil
}

// ReadClock reads the machine's wall clock.
func (k *Keeper) ReadClock(_ struct{}, reading *worker.Reading) error {
	reading.Wall = time.Now()
	return nil
}

// Profile takes a server's CPU profile, through its HTTP port.
func (k *Keeper) Profile(length time.Duration, profile *[]byte) error {
	scheme := "http"
	if k.TLS != nil {
		scheme = "https"
	}
	url := fmt.Sprintf("%s://%s/debug/pprof/profile?seconds=%d", scheme, k.Process.HTTPAddr, max(int(length.Seconds()), 1))
	request, err := http.NewRequestWithContext(context.Background(), http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{TLSClientConfig: k.TLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	*profile, err = io.ReadAll(response.Body)
	return err
}
