package raftsim

import (
	"encoding/json"
	"errors"
	"io"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk"
	last "quarry.example/quarry/server/internal/consensus/lastrelease/core"
)

func init() {
	openLastRelease = func(c core.Config) (anyCore, error) {
		host := &lastHost{Host: c.Host, process: c.Host.(*process)}
		opened, err := last.Open(last.Config{
			Folder: c.Folder, MemberFile: c.MemberFile, Host: host, Machine: lastMachine{c.Machine}, Logger: c.Logger, Memory: c.Memory,
			TrustDisk: c.TrustDisk, AllowedFor: c.AllowedFor, Seen: func() last.Seen { return last.Seen(c.Seen()) }, Elapsed: c.Elapsed, Packets: c.Packets,
			Seed: c.Seed, ElectionTicks: c.ElectionTicks, PipelineDepth: c.PipelineDepth,
			SegmentBytes: c.SegmentBytes, CacheBytes: c.CacheBytes, SnapshotBytes: c.SnapshotBytes,
		})
		if err != nil {
			return nil, err
		}
		return &lastRelease{Core: opened, process: host.process}, nil
	}
}

// convert is what the wire does to a value that the other release reads.
func convert[To any](from any) (to To) {
	text, err := json.Marshal(from)
	if err = errors.Join(err, json.Unmarshal(text, &to)); err != nil {
		panic(err)
	}
	return to
}

// lastRelease has the last release's core speak in this one's types.
type lastRelease struct {
	*last.Core
	process  *process
	stopping bool
}

func (c *lastRelease) MarkStop() error { return c.Seal() }
func (c *lastRelease) Membership() core.Membership {
	return convert[core.Membership](c.Core.Membership())
}
func (c *lastRelease) Gate() core.Gate { return core.Gate(c.Core.Gate()) }
func (*lastRelease) Hear(_, _ uint64)  {}

func (c *lastRelease) Greeting(to uint64) core.Greeting {
	return convert[core.Greeting](c.Core.Greeting(to))
}

func (c *lastRelease) Handshake(g core.Greeting) error {
	return c.Core.Handshake(convert[last.Greeting](g))
}

func (c *lastRelease) Vouch(done func(string, error), crashed ...uint64) { c.Core.Vouch(crashed, done) }

func (c *lastRelease) Stopped() error {
	if errors.Is(c.Core.Stopped(), last.ErrReopen) {
		return core.ErrReopen
	}
	return c.Core.Stopped()
}

func (c *lastRelease) View() core.View {
	v := c.Core.View()
	return core.View{ClusterID: v.ClusterID, ID: v.ID, Leader: v.Leader, Phase: core.Phase(v.Phase)}
}

func (c *lastRelease) Status() core.Status {
	s := c.Core.Status()
	return core.Status{View: c.View(), Reason: s.Reason, Term: s.Term, Incarnation: s.Incarnation, Vouchable: s.Vouchable}
}

func (c *lastRelease) Receive(m core.Message) {
	sent, known := c.process.asSent[recoveryPart(m)].(last.Message)
	if !known {
		raft := m.Raft
		m.Raft = nil
		sent = convert[last.Message](m)
		sent.Raft = raft
	}
	c.Core.Receive(sent)
}

func (c *lastRelease) saveSnapshot(to disk.Folder, from io.Reader, index, nonce uint64) (func(leader, term uint64) error, error) {
	file, err := last.SaveSnapshot(to, from, index, nonce, disk.Unpaced)
	return func(leader, term uint64) error { return c.ReceiveSnapshot(leader, term, file) }, err
}

func (c *lastRelease) prepareStop() bool {
	if !c.stopping {
		c.stopping = true
		c.process.do(c.BeginRollCall)
	}
	return c.RollCallDone()
}

type lastHost struct {
	core.Host
	process *process
}

func (h *lastHost) AddPeer(m last.Member) { h.Host.AddPeer(core.Member(m)) }

func (h *lastHost) Run(queue last.Queue, work func() error, done func()) {
	h.Host.Run(core.Queue(queue), work, done)
}

func (h *lastHost) Send(m last.Message) {
	bare := m
	bare.Raft = nil
	converted := convert[core.Message](bare)
	converted.Raft = m.Raft
	if part := recoveryPart(converted); part != nil {
		h.process.asSent[part] = m
	}
	h.Host.Send(converted)
}

// recoveryPart is the part of a message in which the last release has fields that this one drops.
func recoveryPart(m core.Message) any {
	switch {
	case m.RecoveryRequest != nil:
		return m.RecoveryRequest
	case m.RecoveryResponse != nil:
		return m.RecoveryResponse
	}
	return nil
}

type lastMachine struct{ core.StateMachine }

func (m lastMachine) Snapshot() last.Snapshot { return m.StateMachine.Snapshot() }
