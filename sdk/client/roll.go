package client

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/wake"
)

// reportsPerRoll is after how many of its report periods a store reads the roll for the sake of its marks alone.
const reportsPerRoll = 4

// Roll is what a folder keeps of its cluster: which stores have joined or been removed, and how far the folders of some have
// got. A restored cluster learns from it what happened after its backup. It is an encoded quarryv1.Roll.
type Roll []byte

// RollKeeper is a [Holder] that saves rolls, and gives the last one in [Folder]. It is given one before any plan or order that depends on it.
type RollKeeper interface {
	// KeepRoll returns once the roll is on disk, in place of the last. It need not give the replicas a mark. It may be
	// called while another of the Holder's methods runs.
	KeepRoll(ctx context.Context, roll Roll) error
}

// Roll reads a store's roll. It is nil if the cluster is closed, or has yet to be upgraded. A store with claims that has been
// fenced should save it if it shows the store as removed, and the folder is of this cluster.
func (c *Client) Roll(ctx context.Context, store uint64) (Roll, error) {
	roll, err := c.readRoll(ctx, store)
	if roll == nil {
		return nil, err
	}
	return proto.Marshal(roll)
}

func (c *Client) readRoll(ctx context.Context, store uint64) (*quarryv1.Roll, error) {
	request := &quarryv1.ListStoresRequest{After: math.MaxUint64, RollFor: store}
	response, err := unary(ctx, c, anyReplica, quarryv1.NewMapServiceClient, quarryv1.MapServiceClient.ListStores, request)
	return response.GetRoll(), err
}

// ShowsRemoved says whether the roll has a store as removed.
func (r Roll) ShowsRemoved(store uint64) bool {
	roll := new(quarryv1.Roll)
	return proto.Unmarshal(r, roll) == nil && slices.Contains(roll.GetRemoved(), store)
}

// shownTo returns nil if the roll can tell a cluster nothing.
func (r Roll) shownTo(cluster uint64) (*quarryv1.Roll, error) {
	roll := new(quarryv1.Roll)
	err := proto.Unmarshal(r, roll)
	if err != nil {
		err = fmt.Errorf("the folder's roll is damaged: %w", err)
	}
	if lineage := roll.GetClusters(); slices.Index(lineage, cluster) == len(lineage)-1 {
		roll = nil
	}
	return roll, err
}

// keptRoll is what a client knows of the roll of its one store with a folder.
type keptRoll struct {
	// wanted is the revision that the store was last told of, and saved that which it has.
	wanted, saved atomic.Uint64
	// period is that of the store's reports.
	period atomic.Int64

	mu   sync.Mutex
	last Roll
	read time.Time
}

func (k *keptRoll) isOutdated() bool {
	return k.wanted.Load() != 0 && k.wanted.Load() != k.saved.Load()
}

// awaitRoll returns once the store has the roll that it was last told of, or ctx has ended. So a store knows of any to which it gives keys.
func (c *Client) awaitRoll(ctx context.Context, store uint64, holder Holder) {
	for c.roll.isOutdated() && c.keepRoll(ctx, store, holder) != nil {
		if !wake.Sleep(ctx, firstFollowUp) {
			return
		}
	}
}

// refreshRoll is keepRoll, if that is due.
func (c *Client) refreshRoll(ctx context.Context, store uint64, holder Holder) error {
	c.roll.mu.Lock()
	aged := time.Since(c.roll.read) >= reportsPerRoll*time.Duration(c.roll.period.Load())
	c.roll.mu.Unlock()
	if due := c.roll.isOutdated() || aged && c.roll.wanted.Load() != 0; !due {
		return nil
	}
	// A folder with another cluster's claims saves nothing until it has joined a survey.
	if standing := holder.Standing(); standing.KeepsClaims && standing.Cluster != 0 && standing.Cluster != c.ClusterID() {
		return nil
	}
	return c.keepRoll(ctx, store, holder)
}

// keepRoll has a store save the roll as it is now, if it keeps rolls and the cluster has one.
func (c *Client) keepRoll(ctx context.Context, store uint64, holder Holder) error {
	keeper, keeps := holder.(RollKeeper)
	if !keeps {
		return nil
	}
	called := time.Now()
	c.roll.mu.Lock()
	defer c.roll.mu.Unlock()
	// Many steps may have waited for one read.
	if c.roll.read.After(called) {
		return nil
	}
	began := time.Now()
	read, err := c.readRoll(ctx, store)
	if read == nil {
		return err
	}
	roll, err := proto.Marshal(read)
	if err == nil && !bytes.Equal(roll, c.roll.last) {
		err = keeper.KeepRoll(ctx, roll)
	}
	if err == nil {
		c.roll.last, c.roll.read = roll, began
		c.roll.saved.Store(read.GetRevision())
	}
	return err
}
