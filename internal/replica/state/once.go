package state

import (
	"crypto/sha256"
	"strings"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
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
func (w Write) Try(kind Kind, payload []byte) []byte {
	buf := wire.AppendBytes(wire.AppendBytes(wire.AppendUints(nil, uint64(kind), w.after), w.caller[:]), w.key[:])
	return wire.AppendBytes(buf, payload)
}

// effect returns the kind of command that c runs.
func (c *command) effect() Kind {
	if c.kind != Once {
		return c.kind
	}
	return Kind(new(wire.Decode(c.payload)).Uint())
}

func (m *Machine) runOnce(s step, try []byte) error {
	d := wire.Decode(try)
	kind, w, payload := Kind(d.Uint()), Write{after: d.Uint(), caller: readKey(&d), key: readKey(&d)}, d.Bytes()
	run := commandTable[kind].run
	if d.Err() != nil || run == nil || !kind.KnownAt(s.version) {
		return refusal.Invalid.Because("a write wraps no valid command")
	}
	if earlier := m.writes.byKey[w.key]; earlier != nil {
		return m.answerWith(earlier.outcome, ErrForgotten)
	}
	// Every try that runs does so past w.after, so what is remembered from there on is all of them.
	if w.after >= s.position || w.after < m.writes.forgottenOf(w.caller) {
		return ErrForgotten
	}
	err := run(m, s, payload)
	if err == nil || !refusal.Retryable(err) {
		m.writes.add(w.caller, &pastWrite{key: w.key, position: s.position, uptime: m.feeds.uptime, outcome: Outcome(m.replies[m.replyStart:], err)})
		m.writes.trim()
	}
	return err
}

// Outcome encodes a write's answer or refusal. It is the payload of a Settle command.
func Outcome(answer []byte, err error) []byte {
	if err == nil {
		return append([]byte{0}, answer...)
	}
	refused := refusal.From(err)
	return append([]byte{byte(refused.Reason)}, strings.ToValidUTF8(refused.Cause[:min(len(refused.Cause), maxCauseBytes)], "")...)
}

func (m *Machine) settleWrite(_ step, outcome []byte) error {
	return m.answerWith(outcome, ErrNoOutcome)
}

func (m *Machine) answerWith(outcome []byte, ifNone error) error {
	switch {
	case len(outcome) == 0:
		return ifNone
	case outcome[0] != 0:
		return refusal.Reason(outcome[0]).Because("%s", outcome[1:])
	default:
		m.replies = append(m.replies, outcome[1:]...)
		return nil
	}
}
