package writing

import (
	"encoding/binary"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/reading"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// The tags of ReportResponse and ReportAnswer. They are encoded by hand, since generated messages would be six
// allocations for each outdated report, and a flood of those would keep the leader collecting.
const (
	positionTag, answerTag = 1<<3 | byte(wire.VarintField), 2<<3 | byte(wire.BytesField)
	verdictTag, causeTag   = 1<<3 | byte(wire.VarintField), 3<<3 | byte(wire.BytesField)
	heldField              = 2
)

var verdicts = [...]quarryv1.Verdict{
	region.Saved:      quarryv1.Verdict_VERDICT_SAVED,
	region.Outdated:   quarryv1.Verdict_VERDICT_OUTDATED,
	region.SendInFull: quarryv1.Verdict_VERDICT_SEND_IN_FULL,
	region.Invalid:    quarryv1.Verdict_VERDICT_INVALID,
}

const savedBytes = 4

var allSaved = slices.Repeat([]byte{answerTag, 2, verdictTag, byte(verdicts[region.Saved])}, region.MaxBatch)

// appendResponse appends gRPC's message for the log's answer to so many pieces.
func (s *Service) appendResponse(out, body []byte, pieces int) ([]byte, error) {
	const prefixBytes = 5
	start := len(out) + prefixBytes
	out = append(slices.Grow(out, prefixBytes+savedBytes*pieces+2*len(body)), make([]byte, prefixBytes)...)
	var answer []byte
	answered := 0
	position, err := wire.EachException(body, pieces, func(e wire.Exception) {
		out = append(out, allSaved[:savedBytes*(e.Index-answered)]...)
		answer = s.appendAnswer(answer[:0], &e)
		out, answered = protowire.AppendBytes(append(out, answerTag), answer), e.Index+1
	})
	out = append(out, allSaved[:savedBytes*(pieces-answered)]...)
	out = protowire.AppendVarint(append(out, positionTag), position)
	binary.BigEndian.PutUint32(out[start-4:], uint32(len(out)-start))
	return out, err
}

func (s *Service) appendAnswer(out []byte, e *wire.Exception) []byte {
	out = append(out, verdictTag, byte(verdicts[e.Verdict]))
	if e.Verdict == region.Outdated && !e.Abridged() {
		out = s.appendHeld(out, &e.Held)
	}
	if e.Cause != "" {
		out = protowire.AppendString(append(out, causeTag), strings.ToValidUTF8(e.Cause, ""))
	}
	return out
}

// appendHeld gives the region that outdated a report its learners and lagging peers, unless it has changed
// again. The log's answers lack those, since they go as they are to framed clients, which have not asked for roles.
func (s *Service) appendHeld(out []byte, held *region.Span) []byte {
	s.state.Map.Read(func(r *regionmap.Reader) {
		var now region.Span
		if !held.IsGap() && r.ByID(held.ID, &now) && now.CompareState(&held.Region) == 0 {
			held.Roles = now.Roles
		}
		out = reading.AppendSpan(out, heldField, held, 0)
	})
	return out
}
