package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/replica/state/feeds"
	"quarry.example/quarry/server/internal/replica/state/once"
)

// auditOf describes an operation's method if its calls are administrative, and otherwise returns nil. They are unless any
// reader may make them, or servers make them as a matter of course. So a new operation is logged until its row says otherwise.
func auditOf(op *operation) protoreflect.MethodDescriptor {
	if op.writes || op.read != nil || (security.Identity{Role: security.Reader}).May(op.method) == nil {
		return nil
	}
	return describe(op.method)
}

// auditedCall is one try of an operation. Its lines come from the replica that took it, and not from applying, which a restart repeats.
type auditedCall struct {
	server  *Server
	op      *operation
	request []byte
	begun   bool
}

// begin precedes any effect of an administrative call, so that it has a line even if the replica dies before the outcome is known.
func (a *auditedCall) begin(ctx context.Context) {
	if a.op.audited == nil {
		return
	}
	asked := decoded(a.op.audited.Input(), a.request)
	if a.begun = a.server.mayAdminister(security.PeerOf(ctx), asked); a.begun {
		a.log(ctx, asked, "begun")
	}
}

// end logs the outcome of a call that has begun, and of any other that turns out to have been administrative.
func (a *auditedCall) end(ctx context.Context, answer []byte, err error) {
	// The transport logs a denial of a call that never began. A write's first try may only fetch a position, and does nothing.
	if a.op.audited == nil || !a.begun && errors.Is(err, refusal.Denied) || errors.Is(err, once.ErrForgotten) {
		return
	}
	// A subscriber could fill the log with calls that were bound to fail.
	caller := security.PeerOf(ctx)
	if !a.begun && caller.Role == security.Subscriber && err != nil {
		return
	}
	asked := decoded(a.op.audited.Input(), a.request)
	if save, ok := asked.(*quarryv1.SaveSubscriptionRequest); ok {
		saved := decoded(a.op.audited.Output(), answer).(*quarryv1.SaveSubscriptionResponse).GetSubscription()
		created := !feeds.FromSubscriber(save) && saved.GetFencingToken() != 0
		if !a.begun && !created && (err != nil || a.server.isRoutine(caller, save, saved.GetOwner())) {
			return
		} else if err == nil {
			a.server.consumers.note(caller, save)
		}
		answer = nil
	}
	outcome := "done"
	switch {
	case err == nil && len(answer) > 0:
		outcome += ": " + asText(decoded(a.op.audited.Output(), answer))
	case errors.Is(err, refusal.Unavailable), errors.Is(err, context.Canceled):
		outcome = "unknown: " + refusal.From(err).Cause
	case err != nil:
		outcome = "refused: " + err.Error()
	}
	a.log(ctx, asked, outcome)
}

func (a *auditedCall) log(ctx context.Context, asked proto.Message, outcome string) {
	// With the token, a reader of the log could pass for the subscriber.
	if save, ok := asked.(*quarryv1.SaveSubscriptionRequest); ok {
		save.ResumeToken, save.Running = 0, nil
		if given := save.GetSubscription(); given != nil {
			given.FencingToken = 0
		}
	}
	a.server.logAdministered(security.AttemptOf(ctx, a.op.method).Details("request", asText(asked), "outcome", outcome))
}

// mayAdminister says whether a call would be administrative if it took effect on the state as it is.
func (s *Server) mayAdminister(caller security.Identity, asked proto.Message) bool {
	name, _ := caller.OwnerName()
	switch asked := asked.(type) {
	case *quarryv1.SaveSubscriptionRequest:
		owner, exists := s.state.SubscriptionOwner(asked.GetSubscription().GetName())
		creates := !exists && !asked.GetMustExist() && !feeds.FromSubscriber(asked) && mayCreate(caller, asked)
		return creates || (exists || !feeds.FromSubscriber(asked)) && !s.isRoutine(caller, asked, cmp.Or(owner, caller.AdministratorName()))
	case *quarryv1.DropSubscriptionRequest:
		owner, _ := s.state.SubscriptionOwner(asked.GetName())
		return name == "" || name == owner
	default:
		return true
	}
}

// mayCreate is false if the request is bound to be refused, whatever the state.
func mayCreate(caller security.Identity, save *quarryv1.SaveSubscriptionRequest) bool {
	_, err := security.Answer(caller.Limits, proto.CloneOf(save), func(save *quarryv1.SaveSubscriptionRequest) (*quarryv1.SaveSubscriptionResponse, error) {
		return new(quarryv1.SaveSubscriptionResponse), feeds.ValidateSubscription(save.GetSubscription(), math.MaxUint64)
	})
	return err == nil
}

// auditJoining logs a new replica's request for a dead member's place, which comes by no operation.
func (s *Server) auditJoining(caller security.Identity, from, request string, err error) {
	outcome := "done"
	if err != nil {
		outcome = "refused: " + err.Error()
	}
	s.logAdministered(security.Attempt{Caller: caller, From: from, Operation: "join"}.Details("request", request, "outcome", outcome))
}

// logAdministered writes whatever the logger's level, which is set to quieten a server and not to end its record.
func (s *Server) logAdministered(details []any) {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "administered", 0)
	line.Add(details...)
	_ = s.logger.Handler().Handle(context.Background(), line)
}

// isRoutine is true of the saves of an existing subscription that have no line: all of a subscriber's, and those with which an
// administrator consumes its own. If it consumes another's, or gives a TTL, the first save with each token and TTL has one.
func (s *Server) isRoutine(caller security.Identity, save *quarryv1.SaveSubscriptionRequest, owner string) bool {
	if name, err := caller.OwnerName(); name != "" || err != nil {
		return true
	}
	given, self := save.GetSubscription(), caller.AdministratorName()
	if !feeds.FromSubscriber(save) || given.GetOwner() != "" && given.GetOwner() != self {
		return false
	}
	isOwn := owner == self && given.GetTtlMillis() == 0
	return isOwn || s.consumers.has(caller, save)
}

// loggedConsumers are the administrators' consumers that have had a line. One that is forgotten has another.
type loggedConsumers struct {
	mu   sync.Mutex
	seen map[consumer]bool
}

type consumer struct {
	holder, subscription, owner string
	token                       uint64
	ttl                         int64
}

func consumerOf(caller security.Identity, save *quarryv1.SaveSubscriptionRequest) consumer {
	given := save.GetSubscription()
	token := cmp.Or(save.GetWorker().GetId(), save.GetResumeToken(), given.GetFencingToken())
	return consumer{caller.Holder(), given.GetName(), given.GetOwner(), token, given.GetTtlMillis()}
}

// has is false of a resume, which takes a subscription over each time.
func (l *loggedConsumers) has(caller security.Identity, save *quarryv1.SaveSubscriptionRequest) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return save.GetResumeToken() == 0 && l.seen[consumerOf(caller, save)]
}

func (l *loggedConsumers) note(caller security.Identity, save *quarryv1.SaveSubscriptionRequest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.seen == nil || len(l.seen) == feeds.MaxSubscriptions {
		l.seen = map[consumer]bool{}
	}
	l.seen[consumerOf(caller, save)] = true
}

// decoded returns as much of a message as can be read.
func decoded(kind protoreflect.MessageDescriptor, body []byte) proto.Message {
	message := typeOf(kind).New().Interface()
	_ = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, message)
	return message
}

// asText shows keys as they are typed, where JSON would have base64.
func asText(message proto.Message) string {
	text, _ := prototext.Marshal(message)
	return string(text)
}
