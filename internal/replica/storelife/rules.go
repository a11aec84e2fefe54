package storelife

import (
	"math"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/replica/state"
)

// Rules returns the saved rules of placement.
func Rules(m *state.Machine) (rules []placement.Rule) {
	for _, rule := range m.Placement().GetRules() {
		rules = append(rules, wire.RuleFromProto(rule))
	}
	return rules
}

// stayingStores returns the labels of those that a rule can count on.
func stayingStores(m *state.Machine) (staying []map[string]string) {
	stores, _ := m.Stores(0, 0, math.MaxInt)
	for _, s := range stores {
		if !s.GetDraining() {
			staying = append(staying, s.GetLabels())
		}
	}
	return staying
}

// CheckDrop says why the rules for some keys, which can be met now, could not be met without the one of this name.
func CheckDrop(m *state.Machine, name string) error {
	saved := Rules(m)
	at := slices.IndexFunc(saved, func(rule placement.Rule) bool { return rule.Name == name })
	if at < 0 {
		return nil
	}
	keys, before, staying := saved[at].Range, placement.NewIndex(saved), stayingStores(m)
	for _, piece := range indexWithout(saved, name) {
		if !piece.Range.Overlaps(keys) {
			continue
		}
		metIn := func(index placement.Index) bool {
			first, end := index.Find(piece.Range)
			return slices.ContainsFunc(index[first:end], func(rule placement.Rule) bool { return rule.Range.Overlaps(keys) && rule.CheckStores(staying) == nil })
		}
		// If the rule that is left could not go first either, the two need each other, and one of them must.
		if unmet := piece.CheckStores(staying); unmet != nil && metIn(before) && metIn(indexWithout(saved, piece.Name)) {
			return refusal.Invalid.Because(`without it the rule %q could not be met for the keys %s, since %v: `+
				`first change the other rules for those keys, which "quarry rule list" shows`, piece.Name, keytext.Range(piece.Range), unmet)
		}
	}
	return nil
}

func indexWithout(rules []placement.Rule, name string) placement.Index {
	return placement.NewIndex(slices.DeleteFunc(slices.Clone(rules), func(rule placement.Rule) bool { return rule.Name == name }))
}

// CheckRule says why a rule could not be met together with those around and inside it. That can take too long
// for the log, which checks the rule by itself.
func CheckRule(m *state.Machine, request *quarryv1.SaveRuleRequest) error {
	staying := stayingStores(m)
	rule, saved := wire.RuleFromProto(request.GetRule()), Rules(m)
	others := slices.DeleteFunc(slices.Clone(saved), func(other placement.Rule) bool { return other.Name == rule.Name })
	if request.GetAllowUnmet() || isRefusedByTheLog(&rule, others, staying) {
		return nil
	}
	before := placement.NewIndex(saved)
	replaced := slices.IndexFunc(saved, func(other placement.Rule) bool { return other.Name == rule.Name })
	for _, piece := range placement.NewIndex(append(others, rule)) {
		if !piece.Range.Overlaps(rule.Range) && (replaced < 0 || !piece.Range.Overlaps(saved[replaced].Range)) {
			continue
		}
		// What was unmet in the same way before is no fault of this rule's.
		first, end := before.Find(piece.Range)
		if unmet := piece.CheckStores(staying); unmet != nil && slices.ContainsFunc(before[first:end], func(old placement.Rule) bool {
			was := old.CheckStores(staying)
			return was == nil || was.Error() != unmet.Error()
		}) {
			return refusal.Invalid.Because(`together with the other rules for the keys %s, the rule cannot be met, since %v: `+
				`"quarry rule list" shows them, and --allow-unmet saves it all the same`, keytext.Range(piece.Range), unmet)
		}
	}
	return nil
}

func isRefusedByTheLog(rule *placement.Rule, others []placement.Rule, stores []map[string]string) bool {
	return rule.Validate() != nil || rule.CheckStores(stores) != nil ||
		slices.ContainsFunc(others, func(other placement.Rule) bool { return rule.CheckBeside(&other) != nil })
}
