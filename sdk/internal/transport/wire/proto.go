package wire

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

// RangeToProto converts r, sharing its keys.
func RangeToProto(r region.Range) *quarryv1.KeyRange {
	return &quarryv1.KeyRange{Start: r.Start, End: r.End}
}

// RangeFromProto converts r, sharing its keys. Nil is the whole keyspace.
func RangeFromProto(r *quarryv1.KeyRange) region.Range {
	return region.Range{Start: r.GetStart(), End: r.GetEnd()}
}

// RegionToProto converts a span that is a region, sharing its keys and peers.
func RegionToProto(s *region.Span) *quarryv1.Region {
	return &quarryv1.Region{
		Id: s.ID, Range: RangeToProto(s.Range), Epoch: &quarryv1.Epoch{Version: s.Epoch.Version, ConfVer: s.Epoch.ConfVer},
		Leader: s.Leader, Term: s.Term, Peers: s.Peers, Bytes: s.Bytes, Keys: s.Keys, HeardMillis: s.HeardMillis,
		Learners: s.Learners(), Lagging: s.Lagging(),
	}
}

// CopyToProto converts the range, epoch and term of r, sharing its keys.
func CopyToProto(r *region.Region) *quarryv1.Region {
	return RegionToProto(&region.Span{Region: region.Region{Range: r.Range, Epoch: r.Epoch, Term: r.Term}})
}

// RegionFromProto converts r, sharing its keys and peers.
func RegionFromProto(r *quarryv1.Region) region.Region {
	var roles *region.Roles
	if len(r.GetLearners())+len(r.GetLagging()) > 0 {
		roles = &region.Roles{Learners: r.GetLearners(), Lagging: r.GetLagging()}
	}
	return region.Region{
		ID: r.GetId(), Range: RangeFromProto(r.GetRange()),
		Epoch:  region.Epoch{Version: r.GetEpoch().GetVersion(), ConfVer: r.GetEpoch().GetConfVer()},
		Leader: r.GetLeader(), Term: r.GetTerm(), Peers: r.GetPeers(), Roles: roles, Bytes: r.GetBytes(), Keys: r.GetKeys(),
	}
}

// SpanToProto converts a region or gap, sharing its keys and peers.
func SpanToProto(s *region.Span) *quarryv1.Span {
	if s.IsGap() {
		return &quarryv1.Span{Kind: &quarryv1.Span_Gap{Gap: &quarryv1.Gap{Range: RangeToProto(s.Range), Floor: s.Epoch.Version}}}
	}
	return &quarryv1.Span{Kind: &quarryv1.Span_Region{Region: RegionToProto(s)}}
}

// FilterToProto converts f.
func FilterToProto(f region.Filter) *quarryv1.ScanFilter {
	return &quarryv1.ScanFilter{Store: f.Store, MinBytes: f.MinBytes, HeardBeforeMillis: f.HeardBeforeMillis, Gaps: f.Gaps}
}

// FilterFromProto converts f. Nil keeps every span.
func FilterFromProto(f *quarryv1.ScanFilter) region.Filter {
	return region.Filter{Store: f.GetStore(), MinBytes: f.GetMinBytes(), HeardBeforeMillis: f.GetHeardBeforeMillis(), Gaps: f.GetGaps()}
}

// KeysOf returns a named subscription's ranges, or else its range.
func KeysOf(s *quarryv1.Subscription) (keys []region.Range) {
	if len(s.GetRanges()) == 0 {
		return []region.Range{RangeFromProto(s.GetRange())}
	}
	for _, r := range s.GetRanges() {
		keys = append(keys, RangeFromProto(r))
	}
	return keys
}
