package main

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

// pieceBytes bounds the entries of one message, unless it has just one. The library bounds only their number.
const pieceBytes = 1 << 20

func (g *group) AppendEntries(id raft.ServerID, _ raft.ServerAddress, m *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse) (err error) {
	to := storeOf(id)
	switch {
	case g.kit.Stalled():
		// The library's heartbeats pass no disk, and would keep the others from electing a leader that works.
		return errors.New("the store is stalled")
	case mayRemove(m, id):
		// It would no longer campaign, and yet refuse its vote to the peers that lack that entry, and may need it.
		return errors.New("a peer is not told of its removal before that has committed")
	case len(m.Entries) == 0:
		*response, err = ask[raft.AppendEntriesResponse](g, to, "append", m)
	default:
		*response, err = g.appendInPieces(to, m)
	}
	// A heartbeat names no entry.
	if through := lastIndexOf(m); response.Success && through > 0 && through >= m.LeaderCommitIndex {
		g.answers.Store(to, answer{m.Term, through, time.Now()})
	}
	if errors.Is(err, errNoCopy) {
		g.offerCopy(to, m.Term)
	} else if err != nil && lastIndexOf(m) > 0 {
		g.awaitPeer(id, m.Term)
	}
	return err
}

// awaitPeer returns once a peer answers again, or is no longer this leader's. The library would pause for up to 10 s after each failure.
func (g *group) awaitPeer(id raft.ServerID, term uint64) {
	for ticks := time.Tick(electionAfter / 10); g.ctx.Err() == nil && g.leads(term) && names(g.raft.Load().GetConfiguration().Configuration(), id); <-ticks {
		if _, err := ask[standing](g, storeOf(id), "standing", nil); err == nil || errors.Is(err, errNoCopy) {
			return
		}
	}
}

func names(peers raft.Configuration, id raft.ServerID) bool {
	return slices.ContainsFunc(peers.Servers, func(peer raft.Server) bool { return peer.ID == id })
}

func lastIndexOf(m *raft.AppendEntriesRequest) uint64 { return m.PrevLogEntry + uint64(len(m.Entries)) }

// mayRemove looks only at the leader's own entries. It may not know yet that earlier ones have committed, and need the peer for that.
func mayRemove(m *raft.AppendEntriesRequest, id raft.ServerID) bool {
	return slices.ContainsFunc(m.Entries, func(entry *raft.Log) bool {
		return entry.Type == raft.LogConfiguration && entry.Term == m.Term && entry.Index > m.LeaderCommitIndex &&
			!names(raft.DecodeConfiguration(entry.Data), id)
	})
}

// appendInPieces gives each piece as long as its bytes keep moving. If only some arrive it cuts m down to those, and the library goes on from there.
func (g *group) appendInPieces(to uint64, m *raft.AppendEntriesRequest) (response raft.AppendEntriesResponse, _ error) {
	piece := *m
	for sent := 0; sent < len(m.Entries); sent += len(piece.Entries) {
		piece.Entries = firstPiece(m.Entries[sent:])
		answer, err := call[raft.AppendEntriesResponse](g.ctx, g.store, to, "append", g.id, piece)
		if !answer.Success && sent == 0 {
			return answer, err
		} else if !answer.Success {
			m.Entries = m.Entries[:sent]
			break
		}
		last := piece.Entries[len(piece.Entries)-1]
		response, piece.PrevLogEntry, piece.PrevLogTerm = answer, last.Index, last.Term
	}
	return response, nil
}

func firstPiece(entries []*raft.Log) []*raft.Log {
	bytes := 0
	for i, entry := range entries {
		if bytes += len(entry.Data); i > 0 && bytes > pieceBytes {
			return entries[:i]
		}
	}
	return entries
}

func (g *group) answerAppend(ctx context.Context, m *raft.AppendEntriesRequest) (any, error) {
	// The library would commit entries of its own beyond these, which the leader may not have.
	m.LeaderCommitIndex = min(m.LeaderCommitIndex, lastIndexOf(m))
	// It also refuses what it cannot compare with its log. But what a snapshot covers is committed, and so the same for every leader.
	if covered := g.files.covered.Load(); m.PrevLogEntry <= covered {
		m.PrevLogEntry, m.Entries = 0, slices.DeleteFunc(m.Entries, func(entry *raft.Log) bool { return entry.Index <= covered })
	}
	return g.deliver(ctx, m.Term, m)
}

// offerCopy is done again at each append until the peer has one, or has been removed.
func (g *group) offerCopy(to, term uint64) {
	g.answers.Delete(to)
	if running, c := g.find(g.id); running == g && c.Region.Names(to) && g.confirm(g.ctx, term) == nil {
		_, _ = ask[any](g, to, "admit", admission{g.kit.Manifest(), c.Region, position{term, g.raft.Load().LastIndex()}})
	}
}

// installation is a leader's snapshot.
type installation struct {
	raft.InstallSnapshotRequest
	Data []byte
}

func (g *group) InstallSnapshot(id raft.ServerID, _ raft.ServerAddress, m *raft.InstallSnapshotRequest, response *raft.InstallSnapshotResponse, from io.Reader) error {
	data, err := io.ReadAll(from)
	if err == nil {
		*response, err = call[raft.InstallSnapshotResponse](g.ctx, g.store, storeOf(id), "install", g.id, installation{*m, data})
	}
	return err
}

// answerInstall has the copy start again on the snapshot. A running Raft would keep entries that conflict with that, or else drop
// some that it has acknowledged, and go on voting by the log that it had.
func (g *group) answerInstall(ctx context.Context, m *installation) (any, error) {
	// A heartbeat has the library compare the terms, and save the leader's.
	heard, err := g.deliver(ctx, m.Term, &raft.AppendEntriesRequest{RPCHeader: m.RPCHeader, Term: m.Term})
	if err != nil {
		return nil, err
	}
	beat := heard.(*raft.AppendEntriesResponse)
	answer := raft.InstallSnapshotResponse{RPCHeader: beat.RPCHeader, Term: beat.Term, Success: beat.Success}
	if !beat.Success || g.files.covered.Load() >= m.LastLogIndex {
		return answer, nil
	}
	g.arrived.Store(m)
	g.end(nil)
	for ticks := time.Tick(lookEvery); ctx.Err() == nil; <-ticks {
		if next, c := g.find(g.id); c.Folder == "" {
			return nil, errNoCopy
		} else if next != nil && next != g {
			answer.Success = next.files.covered.Load() >= m.LastLogIndex
			return answer, nil
		}
	}
	return nil, ctx.Err()
}
