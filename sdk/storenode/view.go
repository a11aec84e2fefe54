package storenode

import (
	"context"
	"errors"
	"slices"
	"sort"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/holdings"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// view is the folder as others may see it: the replicas have a mark that covers it. It never changes.
type view struct {
	holdings.Ledger
	mark region.Mark
	// served has the regions that are reported, and take reads and writes, in key order.
	served []*led
	// unsaved is what the disk has, until the process's first save.
	unsaved *folder
}

// find returns the served region that holds key, or nil.
func (v *view) find(key []byte) *led {
	if from := v.servedFrom(key); len(from) > 0 && from[0].Range.Contains(key) {
		return from[0]
	}
	return nil
}

// servedFrom returns the served regions that end after key.
func (v *view) servedFrom(key []byte) []*led {
	return v.served[sort.Search(len(v.served), func(i int) bool { return v.served[i].Range.EndsAfter(key) }):]
}

// servedIn returns a new slice of the served regions that overlap some ranges, which are in key order.
func (v *view) servedIn(ranges []region.Range) (found []*led) {
	for _, keys := range ranges {
		for from := v.servedFrom(keys.Start); len(from) > 0 && from[0].Range.Overlaps(keys); from = from[1:] {
			found = append(found, from[0])
		}
	}
	return slices.Compact(found)
}

// after returns the view of the next ledger, but for its mark.
func (v *view) after(next *holdings.Ledger) *view {
	after := &view{Ledger: *next, mark: v.mark}
	before := make(map[*holdings.Claim]*led, len(v.served))
	for _, r := range v.served {
		before[r.Claim] = r
	}
	for _, c := range next.Claims {
		if !next.Active() || c.State != holdings.Owned {
			continue
		}
		r := before[c]
		if r == nil {
			r = &led{Claim: c}
		}
		after.served = append(after.served, r)
	}
	return after
}

// leaving returns the claims that are to be sent.
func (v *view) leaving() (claims []*holdings.Claim) {
	for _, c := range v.Claims {
		if c.State == holdings.Leaving && v.unsaved == nil {
			claims = append(claims, c)
		}
	}
	return claims
}

// change applies one of the ledger's rules. Once that has passed, only the node's end can fail it.
func (n *Node) change(ctx context.Context, rule func(*holdings.Ledger) (holdings.Edit, error)) error {
	return n.changeBy(ctx, n.config.Engine.Save, rule)
}

func (n *Node) changeBy(ctx context.Context, save func(Batch) (uint64, error), rule func(*holdings.Ledger) (holdings.Edit, error)) error {
	if err := n.changing.take(ctx); err != nil {
		return err
	}
	defer n.changing.free()
	edit, err := rule(&n.view.Load().Ledger)
	if err != nil {
		return err
	}
	return n.commit(edit, save)
}

// commit stops serving what an edit gives up, saves it, gives the replicas its mark, and only then shows it. The caller holds changing.
func (n *Node) commit(edit holdings.Edit, save func(Batch) (uint64, error)) error {
	old := n.view.Load()
	batch := batchOf(&old.Ledger, &edit)
	if f := old.unsaved; f != nil && edit.Next.Cluster == edit.Next.Session.Cluster {
		batch = f.firstBatch(edit)
	}
	if err := context.Cause(n.life); err != nil || len(batch.Records) == 0 {
		return err
	}
	next := old.after(&edit.Next)
	n.withdraw(old, next)
	saves, err := save(batch)
	if err == nil && (old.unsaved != nil || len(edit.Receipts) > 0) {
		err = n.tellNewestClaim(old, next)
	}
	if n.fatal(err) != nil {
		return err
	}
	next.mark = region.Mark{Registration: next.Registration, Saves: saves}
	if err := n.lodge(next.mark); err != nil {
		return err
	}
	return n.show(old, next)
}

// firstBatch is batchOf for a process's first save.
func (f *folder) firstBatch(edit holdings.Edit) Batch {
	onDisk := f.Ledger
	if f.imported {
		onDisk, edit.Receipts = holdings.Ledger{}, slices.Concat(f.receipts, edit.Receipts)
	}
	batch := batchOf(&onDisk, &edit)
	batch.Records[folderRecord], batch.Records[boundRecord] = encode(edit.Next.Folder), encode(f.bound)
	return batch
}

// lodge returns once the replicas have a mark. It fails only if the node stops.
func (n *Node) lodge(mark region.Mark) error {
	return n.process.Insist(func() error { return n.config.Client.SaveMark(n.life, mark) })
}

// withdraw stops serving the keys that next lacks. When it returns, no write to them is open.
func (n *Node) withdraw(old, next *view) {
	lost := keysOnlyIn(old, next)
	if len(lost) == 0 {
		return
	}
	meanwhile := *old
	meanwhile.served = slices.DeleteFunc(slices.Clone(old.served), func(r *led) bool { return next.find(r.Range.Start) == nil })
	n.view.Store(&meanwhile)
	n.awaitWrites()
	for _, keys := range lost {
		n.feed.Release(keys)
	}
}

// show serves what next has, and sends off what has begun to leave.
func (n *Node) show(old, next *view) (err error) {
	// Feed servers must find the new keys' horizons, and writes must find the keys in the feed.
	meanwhile := *n.view.Load()
	meanwhile.Ledger = next.Ledger
	n.view.Store(&meanwhile)
	for _, keys := range keysOnlyIn(next, old) {
		for _, r := range next.servedFrom(keys.Start) {
			if !r.Range.Overlaps(keys) {
				break
			}
			err = errors.Join(err, n.feed.Adopt(storefeed.Handover{Range: keymap.Clip(keys, r.Range), Epoch: r.Epoch, Term: r.Term}))
		}
	}
	n.view.Store(next)
	for _, c := range without(next.leaving(), old.leaving()) {
		n.process.Running.Go(func() { n.deliver(c) })
	}
	return n.fatal(err)
}

// keysOnlyIn returns those that a serves and b does not.
func keysOnlyIn(a, b *view) (only []region.Range) {
	inA, inB := difference(a.served, b.served)
	keys := keymap.New(false, nil)
	for _, r := range inA {
		keys.Set(r.Range, true)
	}
	for _, r := range inB {
		keys.Set(r.Range, false)
	}
	for piece, set := range keys.Pieces(region.Range{}) {
		if set {
			only = append(only, piece.Clone())
		}
	}
	return only
}
