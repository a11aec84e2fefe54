package storekit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/duty"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

// stepPause is how often a step that waits for its peers looks at them again.
const stepPause = 20 * time.Millisecond

var errUnled = errors.New("the store does not lead the region now")

func (k *Kit) orders() duty.Orders {
	o := duty.Orders{Client: k.Client(), Data: k.store, Measure: k.config.Measure}
	o.Now = func(context.Context) (region.Timestamp, error) { return math.MaxUint64, nil }
	if o.Measure == nil {
		o.Measure = k.measureByReading
	}
	return o
}

// Obey carries out an order's present step. The kit calls it for each order that it is given. It returns once the step is
// proposed: the region's epoch or term is then bound to change, and its report settles the order.
func (k *Kit) Obey(ctx context.Context, order client.Order) error {
	ctx, release := k.process.WhileAlive(ctx)
	defer release()
	err := k.obey(ctx, &order)
	if k.process.Life.Err() != nil {
		return client.ErrOutdated
	}
	return err
}

func (k *Kit) obey(ctx context.Context, order *client.Order) error {
	guards, err := k.awaitGuards(order)
	if err != nil {
		return err
	}
	pieces, err := k.prepare(ctx, order, guards[0])
	for err == nil {
		if err = k.beginStep(ctx, order.Step(), guards, pieces); !errors.Is(err, ErrNotYet) {
			return err
		}
		wake.Sleep(k.process.Life, stepPause)
		guards, err = k.awaitGuards(order)
	}
	return err
}

// awaitGuards returns the regions that a step changes, in key order. The map does not give a step again, so one for a region that is
// resigned for a while waits, even if it has been cancelled, until the region is led again or has gone on.
func (k *Kit) awaitGuards(order *client.Order) (guards []region.Region, err error) {
	life := k.process.Life
	err = duty.Retry(life, func(err error) bool { return errors.Is(err, errUnled) }, func() error {
		guards = duty.Guards(order)
		for i, guard := range guards {
			k.mu.Lock()
			l := k.led[guard.ID]
			if l != nil {
				guards[i] = l.Region
			}
			k.mu.Unlock()
			if l == nil {
				span, err := k.Client().Locate(life, guard.Range.Start)
				if err != nil || span.ID == guard.ID && span.CompareState(&guard) == 0 {
					return errUnled
				}
			}
			if l == nil || guards[i].CompareState(&guard) != 0 {
				return client.ErrOutdated
			}
		}
		return context.Cause(life)
	})
	return guards, err
}

// prepare does what a step needs once, and returns a split's pieces.
func (k *Kit) prepare(ctx context.Context, order *client.Order, r region.Region) (pieces []region.Region, err error) {
	switch step := order.Step(); {
	case k.config.FixedRegions && (step.Kind == client.Split || step.Kind == client.Merge):
		return nil, errors.New("this store's regions are fixed")
	case step.Kind == client.Split:
		if pieces, err = k.orders().Split(ctx, r, step.Keys, true); err == nil {
			k.edit(func(f *Folder) { f.RegionID = max(f.RegionID, pieces[len(pieces)-1].ID) })
		}
	case (step.Kind == client.AddPeer || step.Kind == client.SwapPeer) && !r.Names(step.Store):
		err = k.orders().CheckRoom(ctx, order, r.Range)
	}
	return pieces, err
}

// beginStep has the store propose what a step needs next, from where the region is.
func (k *Kit) beginStep(ctx context.Context, ordered client.Step, guards, pieces []region.Region) error {
	r := guards[0]
	step, adds := Step{Region: r.Clone(), Store: ordered.Store}, ordered.Kind == client.AddPeer || ordered.Kind == client.SwapPeer
	var err error
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case ordered.Kind == client.Split:
		step.Kind, step.Pieces = Split, pieces
	case ordered.Kind == client.Merge:
		step.Kind, step.Right, err = Merge, guards[1].Clone(), checkMerge(&r, &guards[1])
	case ordered.Kind == client.RemovePeer:
		step.Kind, step.Store, step.Leaving = Remove, 0, ordered.Store
		err = k.hearVoters(ctx, &step)
	case adds && !r.Names(step.Store):
		// The step is given again under the new ConfVer.
		step.Kind = AddLearner
	case slices.Contains(r.Lagging(), step.Store):
		return ErrNotYet
	case adds:
		step.Kind, step.Leaving = Promote, ordered.Leaving
		err = k.hearVoters(ctx, &step)
	case ordered.Kind == client.TransferLeader:
		step.Kind = Transfer
	default:
		err = fmt.Errorf("this store cannot %s", ordered.Kind)
	}
	if err != nil {
		return err
	}
	return k.store.Obey(ctx, step)
}

func checkMerge(left, right *region.Region) error {
	switch {
	case string(left.Range.End) != string(right.Range.Start), len(left.Learners())+len(right.Learners()) > 0,
		!slices.Equal(slices.Sorted(slices.Values(left.Peers)), slices.Sorted(slices.Values(right.Peers))):
		return errors.New("only neighbours with the same peers and no learners can merge")
	case len(left.Lagging())+len(right.Lagging()) > 0:
		return ErrNotYet
	default:
		return nil
	}
}

// hearVoters is ErrNotYet unless most of the voters that a step leaves are caught up, and answer now. The order was judged by the
// map, which is always a little late.
func (k *Kit) hearVoters(ctx context.Context, step *Step) error {
	r := &step.Region
	voters := slices.DeleteFunc(slices.Clone(r.Peers), func(id uint64) bool { return id == step.Store || id == step.Leaving })
	if step.Store != 0 {
		voters = append(voters, step.Store)
	}
	needed := len(voters)/2 + 1
	if voters = slices.DeleteFunc(voters, func(id uint64) bool { return slices.Contains(r.Lagging(), id) }); len(voters) < needed {
		return ErrNotYet
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	answers := make(chan bool, len(voters))
	for _, id := range voters {
		k.mu.Lock()
		k.spawn(func() {
			theirs, err := Copy{Region: *r}, error(nil)
			if id != k.config.ID {
				theirs, err = k.store.CopyOn(ctx, id, r.Range.Start)
			}
			answers <- err == nil && theirs.ID == r.ID
		})
		k.mu.Unlock()
	}
	for left := len(voters); left >= needed; left-- {
		select {
		case heard := <-answers:
			if heard {
				needed--
			}
		case <-ctx.Done():
			return ErrNotYet
		}
		if needed == 0 {
			return nil
		}
	}
	return ErrNotYet
}
