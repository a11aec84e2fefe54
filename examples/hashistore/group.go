package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
	boltdb "github.com/hashicorp/raft-boltdb/v2"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storekit"
)

const mostQueued = 1024

var errDropped = errors.New("the store has dropped its copy")

// group is one region's Raft. It is the library's state machine and its transport.
type group struct {
	*store
	id     uint64
	keys   region.Range
	ctx    context.Context
	end    context.CancelCauseFunc
	raft   atomic.Pointer[raft.Raft]
	calls  chan raft.RPC
	writes chan storekit.Write
	// applying keeps a copy that has been dropped from adding to the store's versions.
	applying sync.Mutex
	// answers has the last one of each peer that had caught up.
	answers sync.Map // store ID to answer
}

func serverOf(store uint64) raft.Server {
	// The transport finds a store by its ID.
	name := strconv.FormatUint(store, 10)
	return raft.Server{ID: raft.ServerID(name), Address: raft.ServerAddress(name)}
}

func storeOf(id raft.ServerID) uint64 {
	store, _ := strconv.ParseUint(string(id), 10, 64)
	return store
}

// run starts a copy on a goroutine of its own, since Raft's first write waits for the replicas.
func (s *store) run(c copyRecord) {
	g := &group{store: s, id: c.Region.ID, keys: c.Region.Range, calls: make(chan raft.RPC), writes: make(chan storekit.Write, mostQueued)}
	g.ctx, g.end = context.WithCancelCause(s.life)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.groups[g.id] = g
	s.running.Go(func() {
		dir := filepath.Join(s.dir, copiesFolder, c.Folder)
		if err := g.replicate(dir, c.Founded); errors.Is(context.Cause(g.ctx), errDropped) {
			_ = os.RemoveAll(dir) // Or the next start does.
		} else {
			s.stop(err)
		}
	})
}

func (g *group) replicate(dir string, founded bool) error {
	config, log := raft.DefaultConfig(), slog.NewLogLogger(g.Logger.Handler(), slog.LevelDebug).Writer()
	config.LocalID, config.LogOutput, config.LogLevel, config.ShutdownOnRemove = serverOf(g.ID).ID, log, "info", false
	config.LeaderLeaseTimeout, config.BatchApplyCh = config.HeartbeatTimeout, true
	config.SnapshotThreshold, config.TrailingLogs, config.SnapshotInterval = g.logEntries, g.logEntries, time.Second
	snapshots, err := raft.NewFileSnapshotStore(dir, 1, log)
	if err != nil {
		return err
	}
	bolt, err := boltdb.NewBoltStore(filepath.Join(dir, "log"))
	if err != nil {
		return err
	}
	defer bolt.Close()
	file := logFile{bolt, g.store}
	last, lastErr := file.LastIndex()
	saved, listErr := snapshots.List()
	if err = errors.Join(lastErr, listErr, syncPath(dir), syncPath(filepath.Dir(dir))); err == nil && founded && last == 0 && len(saved) == 0 {
		// BootstrapCluster makes two writes, and could not go on after a crash between them.
		alone := raft.Configuration{Servers: []raft.Server{serverOf(g.ID)}}
		err = file.StoreLog(&raft.Log{Index: 1, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(alone)})
	}
	if err != nil {
		return err
	}
	r, err := raft.NewRaft(config, g, file, file, snapshotFiles{snapshots, g.store}, g)
	if err != nil {
		return err
	}
	g.raft.Store(r)
	g.running.Go(g.propose)
	g.tellOfLead()
	return r.Shutdown().Error()
}

// drop waits for no Raft, which may be waiting for the kit.
func (g *group) drop() {
	g.end(errDropped)
	g.applying.Lock()
	defer g.applying.Unlock()
	g.clear(g.keys)
}

// update changes the copy's record, if edit reports anything.
func (g *group) update(edit func(*copyRecord) bool) {
	// A save that fails has stopped the store.
	_ = g.change(func(copies map[uint64]copyRecord) bool {
		c, has := copies[g.id]
		if !has || g.ctx.Err() != nil || !edit(&c) {
			return false
		}
		copies[g.id] = c
		return true
	})
}

func (g *group) enqueue(w storekit.Write) bool {
	select {
	case g.writes <- w:
		return true
	default:
		return false
	}
}

func (g *group) propose() {
	for {
		select {
		case <-g.ctx.Done():
			return
		case w := <-g.writes:
			entry, _ := json.Marshal(w) // It is plain data.
			outcome := g.raft.Load().Apply(entry, 0)
			go func() {
				if err := await(g.ctx, outcome.Error); wasRefused(err) {
					g.kit.Failed(w, storekit.ErrNotLeader)
				} else if err != nil {
					g.kit.Failed(w, storekit.ErrUnknown)
				}
			}()
		}
	}
}

// wasRefused reports whether the library has left an entry out of its log.
func wasRefused(err error) bool {
	return errors.Is(err, raft.ErrNotLeader) || errors.Is(err, raft.ErrLeadershipTransferInProgress) || errors.Is(err, raft.ErrEnqueueTimeout)
}

// await gives up on a call that takes no context.
func await(ctx context.Context, call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (g *group) Apply(entry *raft.Log) any {
	var w storekit.Write
	if err := json.Unmarshal(entry.Data, &w); err != nil {
		return g.stopAt(err)
	} else if !w.Fits(entry.Term, g.keys) {
		g.kit.Failed(w, storekit.ErrNotLeader)
		return nil
	}
	g.applying.Lock()
	defer g.applying.Unlock()
	if g.ctx.Err() != nil {
		return nil
	}
	g.versions.add(w.Changes)
	return g.stopAt(g.kit.Applied(entry.Term, w))
}

func (g *group) StoreConfiguration(index uint64, peers raft.Configuration) {
	r := region.Region{Epoch: region.Epoch{ConfVer: index}, Roles: new(region.Roles)}
	for _, peer := range peers.Servers {
		if peer.Suffrage == raft.Voter {
			r.Peers = append(r.Peers, storeOf(peer.ID))
		} else {
			r.Roles.Learners = append(r.Roles.Learners, storeOf(peer.ID))
		}
	}
	g.takePeers(r)
}

// takePeers passes over those that a replay of the log brings again.
func (g *group) takePeers(of region.Region) {
	g.update(func(c *copyRecord) bool {
		newer := of.Epoch.ConfVer > c.Region.Epoch.ConfVer
		c.Region.Epoch.ConfVer, c.Region.Peers, c.Region.Roles = of.Epoch.ConfVer, slices.Clone(of.Peers), of.Roles.Clone()
		return newer
	})
}

type snapshot struct {
	Region   region.Region
	Changes  []region.Change
	Manifest storekit.Manifest
}

func (g *group) Snapshot() (raft.FSMSnapshot, error) {
	_, c := g.find(g.id)
	changes := g.all(g.keys)
	return &snapshot{c.Region, changes, g.kit.Manifest()}, g.ctx.Err()
}

func (s *snapshot) Persist(to raft.SnapshotSink) error { return json.NewEncoder(to).Encode(s) }

func (*snapshot) Release() {}

func (g *group) Restore(from io.ReadCloser) error {
	var s snapshot
	if err := json.NewDecoder(from).Decode(&s); err != nil {
		return g.stopAt(err)
	} else if err := g.kit.Inherit(s.Manifest); err != nil {
		return g.stopAt(err)
	}
	g.takePeers(s.Region)
	g.applying.Lock()
	defer g.applying.Unlock()
	if g.ctx.Err() == nil {
		g.clear(g.keys)
		g.versions.add(s.Changes)
	}
	return g.ctx.Err()
}
