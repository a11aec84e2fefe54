package wire

import (
	"math"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/placement"
)

// RuleToProto converts r, sharing its keys and lists.
func RuleToProto(r *placement.Rule) *quarryv1.PlacementRule {
	rule := &quarryv1.PlacementRule{
		Name: r.Name, Range: RangeToProto(r.Range), Peers: uint32(r.Peers), Require: selectorToProto(r.Require), Leaders: selectorToProto(r.Leaders),
		NoMerge: r.NoMerge, Scatter: r.Scatter, TtlMillis: toMillis(r.TTL), SplitAfter: r.SplitAfter, MaxBytes: r.MaxBytes,
	}
	if r.Spread != nil {
		rule.Spread = &quarryv1.Words{Words: r.Spread}
	}
	return rule
}

// RuleFromProto converts r, sharing its keys and lists.
func RuleFromProto(r *quarryv1.PlacementRule) placement.Rule {
	rule := placement.Rule{
		Name: r.GetName(), Range: RangeFromProto(r.GetRange()), Peers: int(r.GetPeers()), Require: selectorFromProto(r.GetRequire()),
		Leaders: selectorFromProto(r.GetLeaders()), NoMerge: r.GetNoMerge(), Scatter: r.GetScatter(), TTL: fromMillis(r.GetTtlMillis()),
		SplitAfter: r.GetSplitAfter(), MaxBytes: r.GetMaxBytes(),
	}
	if r.GetSpread() != nil {
		rule.Spread = append([]string{}, r.GetSpread().GetWords()...)
	}
	return rule
}

func selectorToProto(s placement.Selector) *quarryv1.StoreSelector {
	if s == nil {
		return nil
	}
	labels := map[string]*quarryv1.Words{}
	for label, values := range s {
		labels[label] = &quarryv1.Words{Words: values}
	}
	return &quarryv1.StoreSelector{Labels: labels}
}

func selectorFromProto(s *quarryv1.StoreSelector) placement.Selector {
	if s == nil {
		return nil
	}
	selector := placement.Selector{}
	for label, values := range s.GetLabels() {
		selector[label] = values.GetWords()
	}
	return selector
}

// SettingsToProto converts s, sharing its values.
func SettingsToProto(s placement.Settings) *quarryv1.PlannerSettings {
	settings := &quarryv1.PlannerSettings{
		TolerancePercent: s.Tolerance, MaxLostPercent: s.MaxLost, SplitAboveBytes: s.SplitAbove, MergeBelowBytes: s.MergeBelow,
		MaxMoves: s.MaxMoves, Rate: s.Rate, StoreLimitBytes: s.StoreLimit, HotAbove: s.HotAbove,
	}
	if s.Silence != nil {
		settings.SilenceMillis = new(toMillis(*s.Silence))
	}
	return settings
}

// SettingsFromProto converts s, sharing its values.
func SettingsFromProto(s *quarryv1.PlannerSettings) placement.Settings {
	if s == nil {
		return placement.Settings{}
	}
	settings := placement.Settings{
		Tolerance: s.TolerancePercent, MaxLost: s.MaxLostPercent, SplitAbove: s.SplitAboveBytes, MergeBelow: s.MergeBelowBytes,
		MaxMoves: s.MaxMoves, Rate: s.Rate, StoreLimit: s.StoreLimitBytes, HotAbove: s.HotAbove,
	}
	if s.SilenceMillis != nil {
		settings.Silence = new(fromMillis(s.GetSilenceMillis()))
	}
	return settings
}

// toMillis does not round a time down to 0, which means none.
func toMillis(d time.Duration) int64 { return max(d.Milliseconds(), min(int64(d), 1)) }

// fromMillis saturates.
func fromMillis(millis int64) time.Duration {
	const most = int64(math.MaxInt64 / time.Millisecond)
	return time.Duration(min(max(millis, -most), most)) * time.Millisecond
}

// UsageToProto converts u, sharing its keys.
func UsageToProto(u *placement.Usage) *quarryv1.Tenant {
	return &quarryv1.Tenant{Range: RangeToProto(u.Range), Rule: u.Rule, Bytes: u.Bytes, Keys: u.Keys, Regions: u.Regions, Exact: u.Exact, MaxBytes: u.MaxBytes}
}

// UsageFromProto converts t, sharing its keys.
func UsageFromProto(t *quarryv1.Tenant, position uint64) placement.Usage {
	return placement.Usage{
		Range: RangeFromProto(t.GetRange()), Rule: t.GetRule(), Bytes: t.GetBytes(), Keys: t.GetKeys(), Regions: t.GetRegions(), Exact: t.GetExact(), MaxBytes: t.GetMaxBytes(),
		Position: position,
	}
}
