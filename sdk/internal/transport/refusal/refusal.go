// Package refusal is the one set of reasons for which a Quarry server turns a request down, and
// their form as gRPC statuses. Servers return an *Error from any handler, on any transport, and
// clients test it with errors.Is.
package refusal

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quarry.example/quarry/api/quarryv1"
)

// Reason is a kind of refusal. It is an error itself, as a target for errors.Is.
type Reason quarryv1.Refusal_Reason

// The reasons, as proto/quarry/v1/region.proto describes them.
const (
	Invalid      = Reason(quarryv1.Refusal_REASON_INVALID)
	Unavailable  = Reason(quarryv1.Refusal_REASON_UNAVAILABLE)
	NotReady     = Reason(quarryv1.Refusal_REASON_NOT_READY)
	Overloaded   = Reason(quarryv1.Refusal_REASON_OVERLOADED)
	WrongCluster = Reason(quarryv1.Refusal_REASON_WRONG_CLUSTER)
	Denied       = Reason(quarryv1.Refusal_REASON_DENIED)
	NotFound     = Reason(quarryv1.Refusal_REASON_NOT_FOUND)
	Expired      = Reason(quarryv1.Refusal_REASON_EXPIRED)
	Fenced       = Reason(quarryv1.Refusal_REASON_FENCED)
	Forgotten    = Reason(quarryv1.Refusal_REASON_FORGOTTEN)
	OldFolder    = Reason(quarryv1.Refusal_REASON_OLD_FOLDER)
)

var reasons = map[Reason]struct {
	words string
	code  codes.Code
}{
	Invalid:      {"invalid", codes.InvalidArgument},
	Unavailable:  {"unavailable", codes.Unavailable},
	NotReady:     {"not ready", codes.Unavailable},
	Overloaded:   {"overloaded", codes.ResourceExhausted},
	WrongCluster: {"wrong cluster", codes.FailedPrecondition},
	Denied:       {"denied", codes.PermissionDenied},
	NotFound:     {"not found", codes.NotFound},
	Expired:      {"expired", codes.OutOfRange},
	Fenced:       {"fenced", codes.Aborted},
	Forgotten:    {"forgotten", codes.FailedPrecondition},
	OldFolder:    {"old folder", codes.FailedPrecondition},
}

// ErrClosed is the refusal of a cluster that has yet to open. It has no reason of its own, so that every client retries it.
var ErrClosed = NotReady.Because(`the cluster was restored, and is closed until it has heard from its stores: "quarry status" says what it waits for`)

// ErrRevoked starts the refusal of a revoked certificate. Every server would give it, so one's word is final.
var ErrRevoked = &Error{Reason: Denied, Cause: "this certificate has been revoked"}

// Revoked returns ErrRevoked for a certificate of this name.
func Revoked(name string) error {
	return Denied.Because("%s: have a new one issued for %.256q", ErrRevoked.Cause, name)
}

// ErrUnidentified starts the refusal of a restored cluster that cannot tell whether the old one has stopped.
var ErrUnidentified = &Error{Reason: Invalid, Cause: "a server that does not say which cluster it is listens where an old replica did"}

func (r Reason) Error() string { return reasons[r].words }

// Because returns a refusal for this reason, with its cause in words.
func (r Reason) Because(format string, args ...any) error {
	return &Error{Reason: r, Cause: fmt.Sprintf(format, args...)}
}

// If returns a refusal for this reason whose cause is err, or nil if err is nil.
func (r Reason) If(err error) error {
	if err == nil {
		return nil
	}
	return &Error{Reason: r, Cause: err.Error()}
}

// Error is a refusal and its cause.
type Error struct {
	Reason Reason
	Cause  string
	// Leader is the address of the replica that leads, for a gRPC caller that asked another.
	Leader string
}

func (e *Error) Error() string { return e.Reason.Error() + ": " + e.Cause }

// Unwrap returns the reason.
func (e *Error) Unwrap() error { return e.Reason }

// Is lets errors.Is know a particular refusal, such as ErrClosed, after it has crossed the network. Details may follow its cause.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Reason == e.Reason && strings.HasPrefix(e.Cause, other.Cause)
}

// GRPCStatus lets a gRPC handler return the refusal as it is.
func (e *Error) GRPCStatus() *status.Status {
	plain := status.New(reasons[e.Reason].code, strings.ToValidUTF8(e.Cause, "\uFFFD"))
	detailed, err := plain.WithDetails(&quarryv1.Refusal{Reason: quarryv1.Refusal_Reason(e.Reason), LeaderAddress: e.Leader})
	if err != nil {
		return plain
	}
	return detailed
}

// From turns any error, from a gRPC call or a connection, into a refusal. What has no better
// reason is Unavailable.
func From(err error) *Error {
	if refused, ok := errors.AsType[*Error](err); ok {
		return refused
	}
	if reason, ok := errors.AsType[Reason](err); ok {
		return &Error{Reason: reason, Cause: strings.TrimPrefix(err.Error(), reason.Error()+": ")}
	}
	st := status.Convert(err)
	for _, detail := range st.Details() {
		if d, ok := detail.(*quarryv1.Refusal); ok {
			return &Error{Reason: Reason(d.GetReason()), Cause: st.Message(), Leader: d.GetLeaderAddress()}
		}
	}
	for _, reason := range []Reason{Invalid, Overloaded, Denied, NotFound, Expired} {
		if reasons[reason].code == st.Code() {
			return &Error{Reason: reason, Cause: st.Message()}
		}
	}
	if st.Code() == codes.Unimplemented {
		return &Error{Reason: Unavailable, Cause: st.Message() + ": a server of an earlier release of Quarry must first be upgraded"}
	}
	return &Error{Reason: Unavailable, Cause: st.Message()}
}

// Retryable reports whether the same request may succeed later, or on another server.
func Retryable(err error) bool {
	if errors.Is(err, context.Canceled) {
		return false
	}
	reason := From(err).Reason
	return reason == Unavailable || reason == NotReady || reason == Overloaded
}
