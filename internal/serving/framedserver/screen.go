package framedserver

import (
	"cmp"
	"slices"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/serving/buffers"
)

// Replier receives the answer to a request. Answers may come in any order, and several at once.
// Others wait meanwhile, so it must not block, and the body is only lent.
type Replier interface {
	Reply(ticket Ticket, body []byte, err error)
	// Flush must follow, soon. Answers that are given before it share a write.
	Flush()
}

var reportBatches = make(buffers.Spares[wire.ReportBatch], 4)

// Reports is a batch on its way to the log, and who gets the answer to it.
type Reports struct {
	Payload []byte
	To      Replier
	// Denied is the cause for which one of the reports that were taken out was denied, if any was. It is for the log.
	Denied error
	// The Outline is of the batch as it arrived.
	wire.Outline
	Part Part
}

// StoreOf returns the store that a batch is charged to: the leader of its first report, unless the
// caller cannot speak for that one.
func StoreOf(caller security.Identity, payload []byte) uint64 {
	if store := wire.FirstLeader(payload); caller.SpeaksFor(store) == nil {
		return store
	}
	return caller.Stores.First
}

// ScreenReports takes out of a batch the reports that must not reach the log: those that are not
// the caller's own or have no Seen and, if the batch is too long for a log entry, the invalid ones. It returns the
// rest, with a Replier that turns the answer to those into the whole batch's and gives it to to.
// A batch that is malformed, still too long, or has only reports of the first two kinds is refused.
func ScreenReports(caller security.Identity, payload []byte, to Replier) (Reports, error) {
	own := true
	outline, err := wire.Skim(payload, func(leader uint64) { own = own && (leader == 0 || caller.SpeaksFor(leader) == nil) })
	if err != nil {
		return Reports{}, refusal.Invalid.If(err)
	}
	all, tooLong := Reports{Payload: payload, To: to, Outline: outline}, len(payload) > wire.MaxBatchBytes
	if own && !outline.LacksSeen && !tooLong {
		return all, nil
	}

	batch := reportBatches.Get()
	defer recycle(batch)
	_ = batch.Decode(payload) // It has been skimmed.
	s := &screened{Replier: to}
	var rest wire.ReportEncoder
	unwanted := 0
	for start, end := 0, 1; start < len(batch.Reports); start, end = end, end+1 {
		for end < len(batch.Reports) && batch.Joined[end] {
			end++
		}
		pieces := batch.Reports[start:end]
		denied := speaksForAll(caller, pieces)
		all.Denied = cmp.Or(all.Denied, denied)
		cause := cmp.Or(denied, checkSeen(pieces))
		if cause != nil {
			unwanted += len(pieces)
		}
		if unwanted == len(batch.Reports) {
			return Reports{}, cause
		}
		for i := 0; tooLong && cause == nil && i < len(pieces); i++ {
			cause = pieces[i].Validate()
		}
		for i := range pieces {
			if cause != nil {
				s.refused = append(s.refused, wire.Exception{Index: start + i, Verdict: region.Invalid, Cause: cause.Error()})
			} else {
				s.kept = append(s.kept, start+i)
				rest.Add(&pieces[i], i > 0)
			}
		}
	}
	all.Payload, all.To = rest.Buf, s
	return all, wire.CheckBatchBytes(len(rest.Buf))
}

// recycle empties a batch first, because its keys keep their whole message alive.
func recycle(batch *wire.ReportBatch) {
	clear(batch.Reports)
	reportBatches.Put(batch)
}

func speaksForAll(caller security.Identity, reports []region.Report) error {
	var allowed uint64 // store 0 is invalid, which is for the state to say
	for i := range reports {
		if leader := reports[i].Leader; leader != allowed && leader != 0 {
			if err := caller.SpeaksFor(leader); err != nil {
				return err
			}
			allowed = leader
		}
	}
	return nil
}

var errNoSeen = refusal.Invalid.Because("the report has no `seen`: build the store with Quarry v0.7.0 or later, " +
	"or over gRPC set it to the highest position in any answer, or at first to 1")

// checkSeen refuses reports that do not say when they were sent, since a late one could undo a reset.
func checkSeen(reports []region.Report) error {
	if slices.ContainsFunc(reports, func(r region.Report) bool { return r.Seen == 0 }) {
		return errNoSeen
	}
	return nil
}

// screened is a batch that some reports were taken out of.
type screened struct {
	Replier
	// kept holds the index in the whole batch of each report that went on.
	kept    []int
	refused []wire.Exception
}

func (s *screened) Reply(ticket Ticket, body []byte, err error) {
	if err == nil {
		body, err = s.merge(body)
	}
	s.Replier.Reply(ticket, body, err)
}

func (s *screened) merge(body []byte) ([]byte, error) {
	position, exceptions, err := wire.DecodeVerdicts(body, len(s.kept))
	if err != nil {
		return nil, err
	}
	for i := range exceptions {
		exceptions[i].Index = s.kept[exceptions[i].Index]
	}
	exceptions = append(exceptions, s.refused...)
	slices.SortFunc(exceptions, func(a, b wire.Exception) int { return cmp.Compare(a.Index, b.Index) })
	merged := wire.AppendUints(nil, position)
	for i := range exceptions {
		merged = wire.AppendException(merged, &exceptions[i])
	}
	return merged, nil
}
