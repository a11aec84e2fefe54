// Package writing takes a leader's writes into the log, for every transport, and answers each once
// it has been applied.
//
// Give the Service to the consensus node as its application, and call Bind before the node runs.
//
// Its invariants:
//   - Each write gets one answer: a refusal before it is queued, its result once it is applied, or word that its fate is unknown.
//   - A connection's announcements enter the log in the order in which they came. Only a sender that allows it has them pass its heartbeats.
//   - What waits is bounded in bytes, and a store that sends much is refused before one that sends little.
//   - Applying never waits for a client: other goroutines write the answers.
package writing

import (
	"bytes"
	"cmp"
	"context"
	"hash/maphash"
	"net"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

// shortCommandBytes is more than a command takes with usual keys and labels. Longer ones wait in the fair queue.
const shortCommandBytes = 2 << 10

// Service is one replica's.
type Service struct {
	proposals
	Intake *framedserver.Intake
	node   *consensus.Node
	trips  trips
	// changes are the changes of members that are under way, by write.
	changes singleflight.Group
}

// New returns the Service that applies the log to machine.
func New(machine *state.Machine) *Service {
	machine.Postpones = true
	return &Service{proposals: proposals{state: machine}, Intake: framedserver.NewIntake(framedserver.WriteLoops()...)}
}

// Bind names the node whose application s is.
func (s *Service) Bind(node *consensus.Node) {
	// What arrives in one sweep shares an entry.
	s.wakers = map[*poll.Loop]func(){}
	for _, loop := range framedserver.WriteLoops() {
		s.wakers[loop] = loop.NewTimer(node.Wake).AfterSweep
	}
	s.node, s.wake = node, s.wakers[poll.Main]
	// A busy loop calls it just after a sweep.
	gathered := poll.Main.NewTimer(s.endGathering)
	s.gatherAWhile = func() { gathered.Set(gatherFor) }
	s.version = func() state.Version { return max(s.sharedVersion(), state.OldestLive) }
	s.stamp, s.followStamp = node.Stamp, node.FollowStamp
}

// sharedVersion is the newest that every member has been shown to know.
func (s *Service) sharedVersion() state.Version {
	return max(state.Version(s.node.AgreedVersion()), s.state.Version())
}

// mayBegin is for a leader that has no shared version to write in. An entry would end the way back to a release that
// some member may still run, unless the cluster is new.
func (s *Service) mayBegin() error {
	switch status := s.node.Status(); {
	case !s.state.Blank():
		return errNoSharedVersion
	case status.Phase != consensus.Serving || status.Applied < status.Commit:
		return refusal.Unavailable.Because("the leader is still applying its log")
	default:
		return nil
	}
}

var errNotUpgraded = refusal.NotReady.Because("this needs every replica to run the new version of Quarry: `quarry status` shows which do not. " +
	"Start them on it, with an empty folder if theirs is lost")

// errNoSharedVersion refuses the removal of a member too, so it must name another way to be rid of a dead one.
var errNoSharedVersion = refusal.NotReady.Because("%s. If one is gone for good, go back to the earlier release and remove it there", refusal.From(errNotUpgraded).Cause)

// Propose sends a short command to the log, if this replica leads. Unless it is refused, to gets exactly one reply.
func (s *Service) Propose(kind state.Kind, payload []byte, to framedserver.Replier, ticket framedserver.Ticket) error {
	if err := cmp.Or(checkLength(payload, shortCommandBytes), state.ScreenAllocation(kind, payload), s.MayPropose(kind)); err != nil {
		return err
	}
	return s.submit(kind, payload, to, ticket)
}

func checkLength(payload []byte, limit int) error {
	if len(payload) > limit {
		return refusal.Invalid.Because("a request of %d bytes is longer than any valid one of its kind", len(payload))
	}
	return nil
}

// accountSeed gives callers accounts in the fair queue, among those of the stores.
var accountSeed = maphash.MakeSeed()

// callerOf names a caller by its host and its certificate.
func callerOf(ctx context.Context) string {
	var host string
	if from, known := peer.FromContext(ctx); known && from.Addr != nil {
		host, _, _ = net.SplitHostPort(from.Addr.String())
	}
	return host + " " + security.PeerOf(ctx).Holder()
}

// MayPropose says why this replica cannot take a command of this kind now, if it cannot.
func (s *Service) MayPropose(kind state.Kind) error {
	switch id, address, self := s.node.Leader(); {
	case self && !state.KnownAt(kind, s.version()):
		return errNotUpgraded
	case self && s.sharedVersion() < state.OldestLive:
		return s.mayBegin()
	case self:
		return nil
	case id == 0:
		return refusal.Unavailable.Because("this replica knows of no leader")
	default:
		return refusal.Unavailable.Because("this replica does not lead; member %d at %s does", id, address)
	}
}

// ProposeReports is Propose for a batch of reports, of which only the caller's own reach the log.
// Those are judged when they are applied.
func (s *Service) ProposeReports(from *Sender, payload []byte, to framedserver.Replier, ticket framedserver.Ticket) error {
	if err := s.MayPropose(state.Reports); err != nil {
		return err
	}
	return s.submitReports(from, payload, to, ticket)
}

// AllowedFor reports whether the log has opened an earlier release's fork. No entry raises the cluster version before that.
func (s *Service) AllowedFor(fork uint64) bool {
	return s.state.Version() > state.Version5 || s.state.Recovery() == fork
}

// future is a Replier for a caller that waits.
type future struct {
	body []byte
	done chan error
}

func newFuture() *future { return &future{done: make(chan error, 1)} }

func (f *future) Reply(_ framedserver.Ticket, body []byte, err error) {
	f.body = bytes.Clone(body)
	f.done <- err
}

func (*future) Flush() {}

// wait returns the reply, unless ctx ends or the node has stopped first.
func (f *future) wait(ctx context.Context, stopped <-chan struct{}) ([]byte, error) {
	select {
	case err := <-f.done:
		return f.body, consensus.Refusal(err)
	case <-stopped:
		return nil, consensus.Refusal(consensus.ErrStopped)
	case <-ctx.Done():
		return nil, consensus.Refusal(ctx.Err())
	}
}

// Write runs one command and waits for its result.
func (s *Service) Write(ctx context.Context, kind state.Kind, payload []byte) ([]byte, error) {
	if len(payload) > shortCommandBytes {
		return s.writeLong(ctx, kind, payload)
	}
	f := newFuture()
	if err := s.Propose(kind, payload, f, framedserver.Ticket{}); err != nil {
		return nil, err
	}
	return f.wait(ctx, s.node.Done())
}

// writeLong waits for room in its caller's share of the fair queue, and then for its turn there.
func (s *Service) writeLong(ctx context.Context, kind state.Kind, payload []byte) ([]byte, error) {
	caller, f := callerOf(ctx), newFuture()
	release, err := s.Intake.AwaitCommand(ctx, caller, len(payload))
	if err != nil {
		return nil, consensus.Refusal(err)
	}
	defer release()
	if err := cmp.Or(checkLength(payload, framedserver.LargeBytes), s.MayPropose(kind)); err != nil {
		return nil, err
	}
	if err := s.submitLong(maphash.String(accountSeed, caller), kind, payload, f); err != nil {
		return nil, err
	}
	return f.wait(ctx, s.node.Done())
}

// WriteMessage is Write for the commands that are gRPC messages.
func WriteMessage[Response proto.Message](ctx context.Context, s *Service, kind state.Kind, request proto.Message, response Response) (Response, error) {
	if err := state.Screen(request); err != nil {
		return response, err
	}
	payload, err := proto.Marshal(request)
	if err != nil {
		return response, refusal.Invalid.If(err)
	}
	body, err := s.writeAnswering(ctx, kind, payload, response)
	if err != nil {
		return response, err
	}
	return response, proto.Unmarshal(body, response)
}

// Allocate runs a command that hands out numbers, and returns the first.
func (s *Service) Allocate(ctx context.Context, kind state.Kind, request ...uint64) (first uint64, err error) {
	body, err := s.Write(ctx, kind, wire.AppendUints(nil, request...))
	d := wire.Decode(body)
	return d.Uint(), err
}

// Lead fails unless this replica leads, and returns once it has applied all that was committed before.
func (s *Service) Lead(ctx context.Context) error {
	if err := s.MayPropose(state.Tick); err != nil {
		return err
	}
	_, err := s.node.Barrier(ctx)
	return consensus.Refusal(err)
}

// CatchUp makes a write that changes nothing. It shows that this replica leads, and has applied all before it.
func (s *Service) CatchUp(ctx context.Context) error {
	_, err := s.Write(ctx, state.AddOrders, nil)
	return err
}
