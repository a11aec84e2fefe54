package keeper

import (
	"cmp"
	"context"
	"time"

	"quarry.example/quarry/server/internal/ops/localcluster"
)

// starvePeriod is the default period of a container's CPU quota.
const starvePeriod = 100 * time.Millisecond

// Ailments make a server slow, not dead.
type Ailments struct {
	// In and Out are what becomes of the bytes that it is sent, and of those that it sends.
	In, Out Way
	// Stopped is the share of the time in which it may not run.
	Stopped float64
	// Disk is added to each of its calls to the disk.
	Disk time.Duration
}

// Rig is what a server must be started with, to be given ailments later.
type Rig struct {
	// Front puts it behind a proxy, and Disk has the kernel hold its calls to the disk.
	Front, Disk bool
}

// Prepare takes on a process that has yet to start. Its proxy, if it gets one, listens at front or
// else on loopback.
func (k *Keeper) Prepare(ctx context.Context, p *localcluster.Process, rig Rig, front string) (err error) {
	k.Process = p
	if rig.Disk {
		p.HoldDiskCalls(func() time.Duration { return time.Duration(k.diskDelay.Load()) })
	}
	if rig.Front {
		if k.front, err = newProxyAt(ctx, cmp.Or(front, anyLoopbackPort), p.ListenAddr); err != nil {
			return err
		}
		p.Addr = k.front.Address()
	}
	return nil
}

// Ail gives the process these ailments, and no others.
func (k *Keeper) Ail(a Ailments, _ *struct{}) error {
	if k.front != nil {
		k.front.SetWays(a.In, a.Out)
	}
	for _, proxy := range k.Proxies {
		proxy.SetWays(a.Out, a.In)
	}
	k.diskDelay.Store(int64(a.Disk))
	k.mu.Lock()
	defer k.mu.Unlock()
	k.stopped = a.Stopped
	if a.Stopped > 0 && !k.starving {
		k.starving = true
		go k.starve()
	}
	return nil
}

// Close ends the ailments, once the run is over.
func (k *Keeper) Close() { _ = k.Ail(Ailments{}, nil) }

// starve freezes the process for a part of each period. A pause keeps it frozen for all of it.
func (k *Keeper) starve() {
	for ticks := time.Tick(starvePeriod); ; <-ticks {
		k.mu.Lock()
		stopped := k.stopped
		k.starving = stopped > 0
		k.mu.Unlock()
		if stopped == 0 {
			return
		}
		k.Process.Pause()
		time.Sleep(time.Duration(stopped * float64(starvePeriod)))
		k.mu.Lock()
		if !k.paused {
			k.Process.Resume()
		}
		k.mu.Unlock()
	}
}
