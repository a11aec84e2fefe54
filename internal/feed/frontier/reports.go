package frontier

import (
	"slices"

	"quarry.example/quarry/region"
)

// A leader's report may reach the map though its offer cannot reach this server. So a report is a claim too, which the
// map makes for its leader. It stops the keys on any other store, until the map, asked afterwards, names one.

// Reported takes in a region that has changed in the map. Call it for all of them, in the map's order.
func (f *Frontier) Reported(r *region.Region) { f.report(r, true) }

// MissedReports says that some calls of Reported were left out. Then pass every region of the Attached keys to Listed.
func (f *Frontier) MissedReports() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.missedIn = f.reports.Add(1)
}

// Attached returns ranges, in order, that cover the keys which have had a store.
func (f *Frontier) Attached() (ranges []region.Range) {
	joins := false
	for z, keys := range f.zonesIn(region.Range{}) {
		some := z.sources[len(z.sources)-1] > unclaimed
		if some && joins {
			ranges[len(ranges)-1].End = keys.End
		} else if some {
			ranges = append(ranges, keys)
		}
		joins = some
	}
	return ranges
}

// Listed is Reported for a region of a listing, which may be older than a change that has been heard.
func (f *Frontier) Listed(r *region.Region) { f.report(r, false) }

func (f *Frontier) report(r *region.Region, newest bool) {
	claim := claimant{source: f.sources.at(unclaimed), report: report{wordOf(r), f.reports.Add(1)}}
	// Keys that have had no store go by the map in any case. A claim matters only to an answer that is under way.
	forUnclaimed := newest && !f.Full()
	var room [4]standing
	for z, keys := range f.zonesIn(r.Range) {
		found := room[:0]
		for part, p := range z.pieces.Pieces(keys) {
			found = append(found, standing{keys: part, piece: p})
		}
		for _, at := range found {
			switch had := f.sources.at(at.source); {
			case at.source == stopped, at.source == unclaimed && !forUnclaimed:
			case at.unreported && at.rank > claim.report.rank: // It is from before the handover.
			case had.store != r.Leader:
				z.addReport(at.keys, claim, newest)
				had.challenge(at.keys)
			case at.unreported:
				at.unreported = false
				z.pieces.Set(at.keys, at.piece)
			}
		}
	}
}

// report is the map's word in a claim, and its number among those heard.
type report struct {
	word
	number uint64
}

func (c claimant) isReport() bool { return c.report.number != 0 }

// report returns the map's claim, or the zero value.
func (c claimants) report() report {
	if i := slices.IndexFunc(c, claimant.isReport); i >= 0 {
		return c[i].report
	}
	return report{}
}

func (r report) namesAnother(store uint64) bool { return r.leader != 0 && r.leader != store }

func (z *zone) addReport(keys region.Range, claim claimant, replace bool) {
	z.editClaims(keys, func(all claimants) claimants {
		if !replace && slices.ContainsFunc(all, claimant.isReport) {
			return all
		}
		return append(slices.DeleteFunc(all, claimant.isReport), claim)
	})
}

func (z *zone) endReport(keys region.Range) {
	z.editClaims(keys, func(all claimants) claimants { return slices.DeleteFunc(all, claimant.isReport) })
}
