package region

import "cmp"

// Report is what a region's leader says about it. A heartbeat or a move is one Report; a split or
// a merge is the Reports of the regions that result, sent together.
type Report struct {
	Region
	// Counter rises with each report that this leader makes of the region in this term.
	Counter uint64
	// Seen is a log position that the sender had been told of when it sent this, or 0 if it does not say. It shows that
	// the report was sent after a reset. The Go client sets it by itself.
	Seen uint64
	// Unmeasured says that Bytes and Keys are unknown, so the map keeps the size it has for this
	// ID. Zero is a real size.
	Unmeasured bool
	// Short says that Range and Peers are left out, because the map is expected to hold them for
	// this ID and Epoch. The Go client sets it by itself.
	Short bool
}

// Compare orders two reports of one region, the older first.
func (r *Report) Compare(other *Report) int {
	return cmp.Or(r.Epoch.Compare(other.Epoch), cmp.Compare(r.Term, other.Term), cmp.Compare(r.Counter, other.Counter))
}

// Verdict is the map's judgement of one Report.
type Verdict uint8

const (
	// Saved means that the map holds the report. A repeat of the newest report is Saved again.
	Saved Verdict = iota
	// Outdated means that the map holds something newer for the report's ID or keys.
	Outdated
	// SendInFull means that a Short report named an ID and epoch that the map does not hold, that a report may be from before a reset of its keys,
	// or that it would replace several regions and came among too many such.
	SendInFull
	// Invalid means that the report can never be saved as it is.
	Invalid
	// Superseded means that the client had to retry, and sent a newer report of the same region
	// instead. The older one may or may not have been saved before.
	Superseded
)

// String returns the verdict in words.
func (v Verdict) String() string {
	return [...]string{"saved", "outdated", "send in full", "invalid", "superseded"}[v]
}
