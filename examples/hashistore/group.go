package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storekit"
)

const mostQueued = 1024

// group is one run of a region's Raft. It is the library's state machine and its transport.
type group struct {
	*store
	id     uint64
	keys   region.Range
	ctx    context.Context
	end    context.CancelCauseFunc
	raft   atomic.Pointer[raft.Raft]
	files  *files
	calls  chan raft.RPC
	writes chan storekit.Write
	// arrived is the snapshot for which it has ended.
	arrived atomic.Pointer[installation]
	// applying keeps a copy that has been dropped from adding to the store's versions.
	applying sync.Mutex
	// answers has the last one of each peer that had caught up.
	answers   sync.Map // store ID to answer
	questions sync.Map // store ID to *questions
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

// run starts a copy on a goroutine of its own, since Raft's first write waits for the replicas. The caller holds mu.
func (s *store) run(c copyRecord, arrived *installation) {
	g := &group{store: s, id: c.Region.ID, keys: c.Region.Range, calls: make(chan raft.RPC), writes: make(chan storekit.Write, mostQueued)}
	g.ctx, g.end = context.WithCancelCause(s.life)
	s.groups[g.id] = g
	s.running.Go(func() {
		err := g.replicate(c, arrived)
		s.mu.Lock()
		dropped := s.groups[g.id] != g
		if !dropped && s.stopAt(err) == nil && s.life.Err() == nil {
			s.run(c, g.arrived.Load())
		}
		s.mu.Unlock()
		if dropped {
			_ = os.RemoveAll(s.folderOf(c)) // Or the next start does.
		}
	})
}

func (g *group) replicate(c copyRecord, arrived *installation) (err error) {
	if g.files, err = g.openFiles(c, false); err != nil {
		return err
	}
	defer g.files.Close()
	if err := g.files.prepare(arrived, g); err != nil {
		return err
	}
	last, err := g.files.LastIndex()
	if err == nil && c.Founded && last == 0 {
		// BootstrapCluster makes two writes, and could not go on after a crash between them.
		alone := raft.Configuration{Servers: []raft.Server{serverOf(g.ID)}}
		err = g.files.StoreLog(&raft.Log{Index: 1, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(alone)})
	}
	if err != nil {
		return err
	}
	config, log := raft.DefaultConfig(), slog.NewLogLogger(g.Logger.Handler(), slog.LevelDebug).Writer()
	config.LocalID, config.LogOutput, config.LogLevel, config.ShutdownOnRemove = serverOf(g.ID).ID, log, "info", false
	config.HeartbeatTimeout, config.ElectionTimeout, config.LeaderLeaseTimeout, config.BatchApplyCh = never, never, electionAfter, true
	config.SnapshotThreshold, config.TrailingLogs, config.SnapshotInterval = g.logEntries, g.logEntries, time.Second
	r, err := raft.NewRaft(config, g, g.files, g.files, g.files, g)
	if err != nil {
		return fmt.Errorf("%s: %w", g.files.dir, err)
	}
	g.raft.Store(r)
	g.running.Go(g.propose)
	g.tellOfLead()
	return r.Shutdown().Error()
}

// drop waits for no Raft, which may be waiting for the kit.
func (g *group) drop() {
	g.end(nil)
	g.applying.Lock()
	defer g.applying.Unlock()
	g.replace(g.keys, nil)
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
			for range len(g.writes) {
				g.kit.Failed(<-g.writes, storekit.ErrNotLeader)
			}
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
		g.replace(g.keys, s.Changes)
	}
	return g.ctx.Err()
}
