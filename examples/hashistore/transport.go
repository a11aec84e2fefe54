package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/hashicorp/raft"

	"quarry.example/quarry/storehttp"
)

const callPatience = 2 * time.Second

var errNoCopy = errors.New("the store has no copy of the region")

// position is that of a log's entry.
type position struct{ Term, Index uint64 }

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// standing is a peer's term, and the end of its log.
type standing struct {
	Term uint64
	Last position
}

func (g *group) standing() standing {
	stats := g.raft.Load().Stats()
	number := func(name string) uint64 {
		n, _ := strconv.ParseUint(stats[name], 10, 64)
		return n
	}
	last := position{number("last_log_term"), number("last_log_index")}
	if saved := (position{number("last_snapshot_term"), number("last_snapshot_index")}); saved.Index > last.Index {
		last = saved
	}
	return standing{number("term"), last}
}

// request and reply are the bodies of a call between stores.
type (
	request[Body any] struct {
		From, Region uint64
		Body         Body
	}
	reply[Body any] struct {
		NoCopy bool
		Body   Body
	}
)

func call[Reply any](ctx context.Context, s *store, to uint64, kind string, region uint64, body any) (none Reply, _ error) {
	base, err := s.addressOf(ctx, to)
	if err != nil {
		return none, err
	}
	encoded, _ := json.Marshal(request[any]{s.ID, region, body}) // It is plain data.
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprint(base, "/stores/", to, "/", kind), bytes.NewReader(encoded))
	if err = cmp.Or(err, s.life.Err()); err != nil {
		return none, err
	}
	var got reply[Reply]
	if encoded, err = storehttp.Call(s.clientOf(to), post); err != nil {
		return none, err
	} else if err := await(ctx, func() error { s.hear(to); return nil }); err != nil {
		return none, err
	} else if err := json.Unmarshal(encoded, &got); err != nil || !got.NoCopy {
		return got.Body, err
	}
	return none, errNoCopy
}

func (s *store) clientOf(other uint64) *http.Client {
	client, known := s.clients.Load(other)
	if !known {
		client, _ = s.clients.LoadOrStore(other, storehttp.KeptClient(s.life, s.TLS, other))
	}
	return client.(*http.Client)
}

// ask is a short call about the group's region.
func ask[Reply any](g *group, to uint64, kind string, body any) (Reply, error) {
	ctx, cancel := context.WithTimeout(g.ctx, callPatience)
	defer cancel()
	return call[Reply](ctx, g.store, to, kind, g.id, body)
}

// answerCalls serves one kind. The path names the store, since another may have had its address.
func answerCalls[Body any](s *store, routes *http.ServeMux, kind string, serve func(context.Context, request[Body]) (any, error)) {
	routes.Handle(fmt.Sprint("POST /stores/", s.ID, "/", kind), storehttp.Answer(func(r *http.Request) ([]byte, error) {
		var asked request[Body]
		if err := json.NewDecoder(r.Body).Decode(&asked); err != nil {
			return nil, err
		}
		s.hear(asked.From)
		body, err := serve(r.Context(), asked)
		// A store that has stopped may have failed to save what its answer promises.
		if err = cmp.Or(s.life.Err(), err); err != nil && !errors.Is(err, errNoCopy) {
			return nil, err
		}
		return json.Marshal(reply[any]{err != nil, body})
	}))
}

// answerGroup serves a kind of call to one copy.
func answerGroup[Body any](s *store, routes *http.ServeMux, kind string, serve func(*group, context.Context, *Body) (any, error)) {
	answerCalls(s, routes, kind, func(ctx context.Context, asked request[Body]) (any, error) {
		g, c := s.find(asked.Region)
		if c.Folder == "" {
			return nil, errNoCopy
		} else if g == nil {
			return nil, errors.New("the copy has yet to start")
		}
		return serve(g, ctx, &asked.Body)
	})
}

func (s *store) answerStores(routes *http.ServeMux) {
	answerCalls(s, routes, "copy", func(_ context.Context, r request[[]byte]) (any, error) { return s.copyOf(r.Body), nil })
	answerCalls(s, routes, "admit", func(_ context.Context, r request[admission]) (any, error) { return nil, s.admit(r.Body) })
	answerGroup(s, routes, "standing", func(g *group, _ context.Context, _ *any) (any, error) {
		own := g.standing()
		own.Term = max(own.Term, g.joined().Term)
		return own, nil
	})
	answerGroup(s, routes, "append", (*group).answerAppend)
	answerGroup(s, routes, "install", (*group).answerInstall)
	answerGroup(s, routes, "take-over", (*group).answerTakeOver)
	answerGroup(s, routes, "pre-vote", (*group).answerPreVote)
	answerGroup(s, routes, "vote", (*group).answerVote)
}

func (g *group) deliver(ctx context.Context, term uint64, m any) (any, error) {
	if term < g.joined().Term {
		return nil, errors.New("that term ended before the copy was made")
	}
	answered := make(chan raft.RPCResponse, 1)
	rpc := raft.RPC{Command: m, RespChan: answered}
	for calls := g.calls; ; calls = nil {
		select {
		case calls <- rpc:
		case response := <-answered:
			return response.Response, cmp.Or(response.Error, g.ctx.Err())
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-g.ctx.Done():
			return nil, g.ctx.Err()
		}
	}
}

func (g *group) Consumer() <-chan raft.RPC     { return g.calls }
func (g *group) LocalAddr() raft.ServerAddress { return serverOf(g.ID).Address }

func (*group) EncodePeer(_ raft.ServerID, address raft.ServerAddress) []byte { return []byte(address) }
func (*group) DecodePeer(address []byte) raft.ServerAddress                  { return raft.ServerAddress(address) }
func (*group) SetHeartbeatHandler(func(raft.RPC))                            {}

func (*group) AppendEntriesPipeline(raft.ServerID, raft.ServerAddress) (raft.AppendPipeline, error) {
	return nil, raft.ErrPipelineReplicationNotSupported
}
