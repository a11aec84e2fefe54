package security

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/peer"

	"quarry.example/quarry/internal/transport/refusal"
)

const (
	// In each denialPeriod, a holder on one host has deniedLines of its own, and the rest are summed up in one. Past
	// deniedCallers, all further callers share that one.
	denialPeriod               = 5 * time.Second
	deniedLines, deniedCallers = 10, 64
	// longestDetail bounds each part of a line that a caller has a say in.
	longestDetail = 1 << 10
)

// Attempt is who asked for what, for the log. Whatever a caller chose goes in a line's values, which the logger quotes.
type Attempt struct {
	Caller Identity
	// From is the host and port of the caller.
	From      string
	Operation string
}

// AttemptOf returns the call of a handler.
func AttemptOf(ctx context.Context, operation string) Attempt {
	call := Attempt{Caller: PeerOf(ctx), Operation: operation}
	if caller, ok := peer.FromContext(ctx); ok && caller.Addr != nil {
		call.From = caller.Addr.String()
	}
	return call
}

// Details returns the attributes of a line about the call, followed by more pairs of a key and its text.
func (a Attempt) Details(more ...string) []any {
	// A line names the certificate that made the call, whoever that says it calls for.
	caller := a.Caller
	if caller.agent != nil {
		caller, more = caller.agent.server, append([]string{"for", caller.name}, more...)
	}
	role := string(caller.Role)
	switch {
	case caller.unchecked:
		role = "unchecked"
	case role == "":
		role = "none"
	}
	details := []any{"who", cut(caller.name), "role", role, "from", a.From, "what", cut(strings.TrimPrefix(a.Operation, "/quarry.v1."))}
	for _, text := range more {
		details = append(details, cut(text))
	}
	return details
}

func cut(text string) string {
	if len(text) <= longestDetail {
		return text
	}
	return strings.ToValidUTF8(text[:longestDetail], "") + "…"
}

// LogIfDenied returns err, which it writes to the default logger if it is a denial. Each transport calls it where an
// error leaves for the client. Identity.May does not, since it is also asked what a caller could do.
func (a Attempt) LogIfDenied(err error) error {
	if err != nil && errors.Is(err, refusal.Denied) {
		denials.log(a, err)
	}
	return err
}

// LogIfDenied is that of AttemptOf, and costs nothing without an error.
func LogIfDenied(ctx context.Context, operation string, err error) error {
	if err == nil {
		return nil
	}
	return AttemptOf(ctx, operation).LogIfDenied(err)
}

var denials = denialLog{logger: slog.Default}

type denialLog struct {
	logger func() *slog.Logger

	mu sync.Mutex
	// callers is nil between periods. others counts for those that found it full.
	callers map[deniedCaller]*deniedCalls
	others  deniedCalls
}

type deniedCaller struct{ name, host string }

type deniedCalls struct {
	logged, unlogged int
	last             Attempt
	cause            error
}

func (l *denialLog) log(call Attempt, cause error) {
	host, _, _ := net.SplitHostPort(call.From)
	key := deniedCaller{call.Caller.name, host}
	l.mu.Lock()
	if l.callers == nil {
		l.callers, l.others = map[deniedCaller]*deniedCalls{}, deniedCalls{logged: deniedLines}
		time.AfterFunc(denialPeriod, l.sumUp)
	}
	calls := l.callers[key]
	if calls == nil && len(l.callers) == deniedCallers {
		calls = &l.others
	} else if calls == nil {
		calls = new(deniedCalls)
		l.callers[key] = calls
	}
	hasLine := calls.logged < deniedLines
	if hasLine {
		calls.logged++
	} else {
		calls.unlogged, calls.last, calls.cause = calls.unlogged+1, call, cause
	}
	l.mu.Unlock()
	if hasLine {
		l.logger().Warn("denied", call.Details("outcome", cause.Error())...)
	}
}

// sumUp ends a period. Each of its lines describes the last of the calls that it counts.
func (l *denialLog) sumUp() {
	l.mu.Lock()
	callers, others := l.callers, l.others
	l.callers = nil
	l.mu.Unlock()
	write := func(message string, calls *deniedCalls) {
		if calls.unlogged > 0 {
			l.logger().Warn(message, append(calls.last.Details("outcome", calls.cause.Error()), "times", calls.unlogged)...)
		}
	}
	for _, calls := range callers {
		write("denied again", calls)
	}
	write("denied further callers", &others)
}
