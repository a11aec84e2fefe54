package storelife

import (
	"math"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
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
	saved := slices.DeleteFunc(Rules(m), func(rule placement.Rule) bool {
		return rule.Peers == 0 && rule.Require == nil && rule.Spread == nil && rule.Leaders == nil
	})
	at := slices.IndexFunc(saved, func(rule placement.Rule) bool { return rule.Name == name })
	if at < 0 {
		return nil
	}
	before, after, staying := placement.NewIndex(saved), indexWithout(saved, name), stayingStores(m)
	first, end := before.Find(saved[at].Range)
	for _, piece := range before[first:end] {
		left := ruleFor(after, piece.Range)
		if unmet := left.CheckStores(staying); unmet != nil && piece.CheckStores(staying) == nil && !isHalfOfAPair(saved, name, piece.Range, staying) {
			return refusal.Invalid.Because(`without it the rule %q could not be met for the keys %s, since %v: `+
				`first change the other rules for those keys, which "quarry rule list" shows`, left.Name, keytext.Range(piece.Range), unmet)
		}
	}
	return nil
}

// isHalfOfAPair says whether a rule that the keys of one piece need is one of two that can only go together. Those are the
// rules that choose their stores and their leaders: fewer peers are never harder to find, and a spread depends on neither.
func isHalfOfAPair(rules []placement.Rule, name string, keys region.Range, stores []map[string]string) bool {
	narrowest := func(skip func(placement.Rule) bool) string {
		return ruleFor(placement.NewIndex(slices.DeleteFunc(slices.Clone(rules), skip)), keys).Name
	}
	metWithout := func(names ...string) bool {
		return ruleFor(indexWithout(rules, names...), keys).CheckStores(stores) == nil
	}
	where := narrowest(func(rule placement.Rule) bool { return rule.Require == nil })
	leaders := narrowest(func(rule placement.Rule) bool { return rule.Leaders == nil })
	return (name == where || name == leaders) && !metWithout(where) && !metWithout(leaders) && metWithout(where, leaders)
}

// ruleFor returns the rule of the first of some keys.
func ruleFor(index placement.Index, keys region.Range) *placement.Rule {
	first, _ := index.Find(keys)
	return &index[first]
}

func indexWithout(rules []placement.Rule, names ...string) placement.Index {
	return placement.NewIndex(slices.DeleteFunc(slices.Clone(rules), func(rule placement.Rule) bool { return slices.Contains(names, rule.Name) }))
}

// keepOneCopy says whether there are stores, and all keep claims.
func keepOneCopy(m *state.Machine) bool {
	stores, _ := m.Stores(0, 0, math.MaxInt)
	return len(stores) > 0 && !slices.ContainsFunc(stores, func(s *quarryv1.Store) bool { return !s.GetKeepsClaims() })
}

// CheckRule says why a rule could not be met together with those around and inside it. That can take too long
// for the log, which checks the rule by itself.
func CheckRule(m *state.Machine, request *quarryv1.SaveRuleRequest) error {
	staying := stayingStores(m)
	rule, saved := wire.RuleFromProto(request.GetRule()), Rules(m)
	others := slices.DeleteFunc(slices.Clone(saved), func(other placement.Rule) bool { return other.Name == rule.Name })
	if rule.Peers > 1 && !request.GetAllowUnmet() && keepOneCopy(m) {
		return refusal.Invalid.Because("the stores keep one copy of each region, so a rule of %d peers cannot be met: leave out --peers", rule.Peers)
	}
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
		slices.ContainsFunc(others, func(other placement.Rule) bool {
			return rule.CheckBeside(&other) != nil && !rule.IsDefault() && !other.IsDefault()
		})
}
