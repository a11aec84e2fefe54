// Package once remembers the outcomes of writes, so that each takes effect once however often it is tried.
package once

import (
	"crypto/sha256"
	"strings"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// A Once command is one try of a write: it wraps another command, which runs only if no earlier try has
// given the write an outcome. A refusal that may be retried is no outcome.

// maxCauseBytes is how much of a refusal's cause is remembered.
const maxCauseBytes = 2 << 10

var (
	// ErrForgotten refuses a try that cannot be told from the repeat of a write that is no longer remembered.
	ErrForgotten = refusal.Forgotten.Because("the cluster does not remember writes as far back as the position in this one's ID, or not this one's answer")
	// ErrNoOutcome answers a Settle that brings no outcome, for a write that has none.
	ErrNoOutcome = refusal.Unavailable.Because("the write has no outcome yet")
)

type writeKey [16]byte

func keyOf(parts ...string) writeKey {
	var text []byte
	for _, part := range parts {
		text = wire.AppendBytes(text, []byte(part))
	}
	sum := sha256.Sum256(text)
	return writeKey(sum[:])
}

func readKey(d *wire.Decoder) (key writeKey) {
	if copy(key[:], d.Bytes()) != len(key) {
		d.Fail()
	}
	return key
}

// Write names a write in the log. No caller can name another's.
type Write struct {
	caller, key writeKey
	after       uint64
}

// NameWrite names the call of a method by the holder of a certificate. Without one, each client is a caller of its own.
func NameWrite(holder, method string, id wire.WriteID) Write {
	caller := keyOf(holder)
	if holder == "" {
		caller = keyOf(holder, id.Client)
	}
	return Write{caller: caller, key: keyOf(holder, method, id.String()), after: id.After}
}

// Key is the same for the tries of one write.
func (w Write) Key() string { return string(w.key[:]) }

// Note names something that a write's tries tell each other. Its outcome is apart from the write's own.
func (w Write) Note(name string) Write {
	w.key = keyOf(w.Key(), name)
	return w
}

// Try returns the payload of a Once command.
func (w Write) Try(kind rules.Kind, payload []byte) []byte {
	buf := wire.AppendBytes(wire.AppendBytes(wire.AppendUints(nil, uint64(kind), w.after), w.caller[:]), w.key[:])
	return wire.AppendBytes(buf, payload)
}

// ReadTry reads what Try wrote. It returns no write if the payload is malformed.
func ReadTry(try []byte) (w *Write, kind rules.Kind, payload []byte) {
	d := wire.Decode(try)
	kind, w, payload = rules.Kind(d.Uint()), &Write{after: d.Uint(), caller: readKey(&d), key: readKey(&d)}, d.Bytes()
	if d.Err() != nil {
		return nil, 0, nil
	}
	return w, kind, payload
}

// Remember keeps the answer or refusal of a try that has run, unless that may be retried.
func (t *Table) Remember(w *Write, position uint64, uptime int64, answer []byte, err error) {
	if err == nil || !refusal.Retryable(err) {
		t.add(w.caller, &pastWrite{key: w.key, position: position, uptime: uptime, outcome: Outcome(answer, err)})
		t.trim()
	}
}

// InsteadOf returns the outcome to give a try that must not run, or nil.
func (t *Table) InsteadOf(w *Write, position uint64) []byte {
	switch earlier := t.byKey[w.key]; {
	case earlier != nil && len(earlier.outcome) > 0:
		return earlier.outcome
	// Every try that runs does so past w.after, so what is remembered from there on is all of them.
	case w.after >= position:
		return Outcome(nil, wire.ErrPositionAhead)
	case earlier != nil || w.after < t.forgottenOf(w.caller):
		return Outcome(nil, ErrForgotten)
	default:
		return nil
	}
}

// Outcome encodes a write's answer or refusal. It is the payload of a Settle command.
func Outcome(answer []byte, err error) []byte {
	if err == nil {
		return append([]byte{0}, answer...)
	}
	refused := refusal.From(err)
	return append([]byte{byte(refused.Reason)}, strings.ToValidUTF8(refused.Cause[:min(len(refused.Cause), maxCauseBytes)], "")...)
}

// ReadOutcome returns what Outcome was given.
func ReadOutcome(outcome []byte) (answer []byte, err error) {
	switch {
	case len(outcome) == 0:
		return nil, ErrNoOutcome
	case outcome[0] != 0:
		return nil, refusal.Reason(outcome[0]).Because("%s", outcome[1:])
	default:
		return outcome[1:], nil
	}
}
