package replica

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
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

// audit logs an administrative call that has ended. The line comes from the replica that took the call, and not from
// applying, which a restart repeats.
func (s *Server) audit(ctx context.Context, op *operation, request, answer []byte, err error) {
	// The transport logs a denial. A write's first try may only fetch a position, and does nothing.
	if op.audited == nil || errors.Is(err, refusal.Denied) || errors.Is(err, once.ErrForgotten) {
		return
	}
	// A subscriber's calls have a line only once they succeed, since it could fill the log with those that fail.
	if security.PeerOf(ctx).Role == security.Subscriber && err != nil {
		return
	}
	asked := decoded(op.audited.Input(), request)
	if save, ok := asked.(*quarryv1.SaveSubscriptionRequest); ok {
		if isRoutine(security.PeerOf(ctx), save, decoded(op.audited.Output(), answer).(*quarryv1.SaveSubscriptionResponse)) {
			return
		}
		// With the token, a reader of the log could pass for the subscriber.
		answer, save.ResumeToken, save.Running = nil, 0, nil
		if given := save.GetSubscription(); given != nil {
			given.FencingToken = 0
		}
	}
	outcome := "done"
	switch {
	case err == nil && len(answer) > 0:
		outcome += ": " + asText(decoded(op.audited.Output(), answer))
	case errors.Is(err, refusal.Unavailable), errors.Is(err, context.Canceled):
		outcome = "unknown: " + refusal.From(err).Cause
	case err != nil:
		outcome = "refused: " + err.Error()
	}
	s.logAdministered(security.AttemptOf(ctx, op.method).Details("request", asText(asked), "outcome", outcome))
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

// isRoutine is true of the saves that a subscriber may make as often as it likes: all but the one that creates its subscription.
// An administrator's are routine only while it consumes one, and gives it to nobody else.
func isRoutine(caller security.Identity, save *quarryv1.SaveSubscriptionRequest, answer *quarryv1.SaveSubscriptionResponse) bool {
	given := save.GetSubscription()
	consumes := save.GetResumeToken() != 0 || given.GetFencingToken() != 0 || save.GetWorker() != nil
	if name, err := caller.OwnerName(); name == "" && err == nil {
		return consumes && (given.GetOwner() == "" || given.GetOwner() == caller.AdministratorName())
	}
	return consumes || answer.GetSubscription().GetFencingToken() == 0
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
