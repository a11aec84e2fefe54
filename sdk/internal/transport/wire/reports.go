package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// The flags that open each report.
const (
	flagShort      = 1 << iota
	flagUnmeasured // no size follows
	flagNewLeader  // the leader differs from the previous report's, and follows
	flagJoined     // a further piece of the previous report's split or merge
	flagRoles      // learners and lagging stores follow the peers, from cluster version 6
	flagNewSeen    // Seen differs from the previous report's, and comes after all else, from cluster version 7
	flagChained    // the start key is left out, and is the previous report's end, only in the parts of a split from cluster version 9
	flagsEnd       = flagChained
)

// After its flags a report has its ID, version, conf_ver, term and counter.
const numbersBeforeLeader = 5

var errLongBatch = fmt.Errorf("the batch is past the limit of %d reports", region.MaxBatch)

// MaxBatchBytes is the longest batch of reports that fits in a log entry. Valid reports that make
// the longest gRPC message take less: it has over 500 of them, each at least 7 bytes shorter here.
const MaxBatchBytes = region.MaxMessageBytes - 1<<10 - 16

// CheckBatchBytes refuses a batch of this length, if it is too long.
func CheckBatchBytes(length int) error {
	if length > MaxBatchBytes {
		return refusal.Invalid.Because("the reports are past the limit of %d MiB for one message", region.MaxMessageBytes>>20)
	}
	return nil
}

// CheckPiecesFit refuses a split or merge that is too long for a batch.
func CheckPiecesFit(pieces []region.Report) error {
	most := 0
	for i := range pieces {
		most += MaxReportBytes(&pieces[i])
	}
	if most <= MaxBatchBytes {
		return nil
	}
	var encoder ReportEncoder
	length := binary.MaxVarintLen64 // The Seen that they will share.
	for i := range pieces {
		encoder.Buf = encoder.Buf[:0]
		encoder.Add(&pieces[i], i > 0)
		length += len(encoder.Buf)
	}
	return CheckBatchBytes(length)
}

// ReportEncoder builds a batch of reports. A short heartbeat takes about 15 bytes.
type ReportEncoder struct {
	Buf          []byte
	leader, seen uint64
}

// Add appends r. If joined, r is a further piece of the split or merge added last.
func (e *ReportEncoder) Add(r *region.Report, joined bool) {
	var flags byte
	if r.Short {
		flags |= flagShort
	}
	if r.Unmeasured {
		flags |= flagUnmeasured
	}
	if r.Leader != e.leader {
		flags |= flagNewLeader
	}
	if joined {
		flags |= flagJoined
	}
	if !r.Roles.Empty() {
		flags |= flagRoles
	}
	if r.Seen != e.seen {
		flags |= flagNewSeen
	}
	buf := AppendUints(append(e.Buf, flags), r.ID, r.Epoch.Version, r.Epoch.ConfVer, r.Term, r.Counter)
	if r.Leader != e.leader {
		buf, e.leader = binary.AppendUvarint(buf, r.Leader), r.Leader
	}
	if !r.Unmeasured {
		buf = AppendUints(buf, r.Bytes, r.Keys)
	}
	if !r.Short {
		buf = appendCounted(AppendRange(buf, r.Range), r.Peers)
	}
	if flags&flagRoles != 0 {
		buf = appendRoles(buf, r.Roles)
	}
	if flags&flagNewSeen != 0 {
		buf, e.seen = binary.AppendUvarint(buf, r.Seen), r.Seen
	}
	e.Buf = buf
}

// MaxReportBytes returns an upper bound on the encoded size of r.
func MaxReportBytes(r *region.Report) int {
	const varints = 12
	return len(r.Range.Start) + len(r.Range.End) + binary.MaxVarintLen64*(varints+len(r.Peers)+len(r.Learners())+len(r.Lagging()))
}

// FirstLeader returns the leader in a batch's first report, or 0 if it has none.
func FirstLeader(batch []byte) uint64 {
	d := Decode(batch)
	if d.Uint()&flagNewLeader == 0 {
		return 0
	}
	for range numbersBeforeLeader {
		d.Uint()
	}
	return d.Uint()
}

// A batch within both of these is applied at one log position. The separate reports of a larger
// one may be spread over several.
const (
	WholeBatchReports = 512
	WholeBatchBytes   = 256 << 10
)

// ReportBatch holds decoded reports, and is reused from one batch to the next.
type ReportBatch struct {
	Reports []region.Report
	// Joined[i] says that Reports[i] is a further piece of the split or merge before it.
	Joined []bool
	// NoRoles makes a report with roles malformed, as it is before cluster version 6, and NoSeen one with Seen, as before 7.
	NoRoles, NoSeen bool
	// Chained allows what AppendChain writes.
	Chained bool
	lists   lists
}

// Decode replaces the batch with the reports in body.
func (b *ReportBatch) Decode(body []byte) error {
	b.Reset()
	return b.Append(body)
}

// Reset empties the batch.
func (b *ReportBatch) Reset() {
	b.Reports, b.Joined = spoil.Slice(b.Reports), spoil.Slice(b.Joined)
	b.lists.reset()
}

// Append adds the reports in body. After an error, those that it added mean nothing.
func (b *ReportBatch) Append(body []byte) error {
	d, first := Decode(body), len(b.Reports)
	var leader, seen uint64
	for d.More() {
		if len(b.Reports)-first == region.MaxBatch {
			return errLongBatch
		}
		flags := d.Uint()
		chained := flags&flagChained != 0 && b.Chained && len(b.Reports) > first
		if chained {
			flags &^= flagChained
		}
		if flags >= flagsEnd || flags&flagRoles != 0 && b.NoRoles || flags&flagJoined != 0 && len(b.Reports) == first {
			d.Fail()
		}
		b.Reports, b.Joined = slices.Grow(b.Reports, 1)[:len(b.Reports)+1], append(b.Joined, flags&flagJoined != 0)
		r := &b.Reports[len(b.Reports)-1]
		*r = region.Report{}
		r.Short, r.Unmeasured = flags&flagShort != 0, flags&flagUnmeasured != 0
		r.ID, r.Epoch.Version, r.Epoch.ConfVer, r.Term, r.Counter = d.Uint(), d.Uint(), d.Uint(), d.Uint(), d.Uint()
		if flags&flagNewLeader != 0 {
			leader = d.Uint()
		}
		r.Leader = leader
		if !r.Unmeasured {
			r.Bytes, r.Keys = d.Uint(), d.Uint()
		}
		if chained {
			r.Range, r.Peers = region.Range{Start: b.Reports[len(b.Reports)-2].Range.End, End: d.Bytes()}, b.lists.readStores(&d)
		} else if !r.Short {
			r.Range, r.Peers = d.Range(), b.lists.readStores(&d)
		}
		if flags&flagRoles != 0 {
			r.Roles = b.lists.readRoles(&d)
		}
		if flags&flagNewSeen != 0 {
			if seen = d.Uint(); b.NoSeen {
				d.Fail()
			}
		}
		r.Seen = seen
	}
	return d.Err()
}

// Exception is the verdict on a report that was not saved. The answer to a batch is its log
// position, then its exceptions in order of Index; every other report was saved.
type Exception struct {
	Index   int
	Verdict region.Verdict
	// Held is set, without its roles, for an Outdated report, and Cause for an Invalid one.
	Held  region.Span
	Cause string
}

// noKeys is a range that no span has. It marks one whose keys are left out.
var noKeys = region.Range{Start: []byte{0}, End: []byte{0}}

// Abridge leaves out the keys of what the map holds, and shortens the cause, once the answer that e is for has grown
// long. Without that, a batch of short reports could draw an answer of gigabytes.
func (e *Exception) Abridge(answerBytes int) {
	const longAnswer, briefCause = 1 << 20, 160
	if answerBytes > longAnswer {
		e.Held.Range, e.Cause = noKeys, e.Cause[:min(len(e.Cause), briefCause)]
	}
}

// Abridged reports whether Held lacks its keys.
func (e *Exception) Abridged() bool { return e.Held.Range.Equal(noKeys) }

// deniedPrefix opens the cause of a report that the sender's certificate does not allow.
const deniedPrefix = "denied: "

// Err returns the refusal of an Invalid report.
func (e *Exception) Err() error {
	if cause, denied := strings.CutPrefix(e.Cause, deniedPrefix); denied {
		return refusal.Denied.Because("%s", cause)
	}
	return refusal.Invalid.Because("%s", e.Cause)
}

// AppendException appends e to an answer.
func AppendException(buf []byte, e *Exception) []byte {
	buf = AppendUints(buf, uint64(e.Index), uint64(e.Verdict))
	switch e.Verdict {
	case region.Outdated:
		return AppendSpan(buf, &e.Held, 0)
	case region.Invalid:
		return AppendBytes(buf, []byte(e.Cause))
	default:
		return buf
	}
}

// DecodeVerdicts reads the answer to a batch of count reports.
func DecodeVerdicts(body []byte, count int) (position uint64, exceptions []Exception, err error) {
	position, err = EachException(body, count, func(e Exception) { exceptions = append(exceptions, e) })
	return position, exceptions, err
}

// EachException is DecodeVerdicts without the list, which for a batch of outdated reports is several times the answer's size.
func EachException(body []byte, count int, visit func(Exception)) (position uint64, err error) {
	d := Decode(body)
	position = d.Uint()
	var peers lists
	for next := uint64(0); d.More(); {
		index, verdict := d.Uint(), d.Uint()
		if index < next || index >= uint64(count) || verdict > uint64(region.Invalid) {
			return 0, ErrMalformed
		}
		next = index + 1
		e := Exception{Index: int(index), Verdict: region.Verdict(verdict)}
		switch e.Verdict {
		case region.Outdated:
			d.span(&e.Held, &peers)
		case region.Invalid:
			e.Cause = string(d.Bytes())
		default:
		}
		visit(e)
	}
	return position, d.Err()
}
