// Package planning is the table of what planners share: placement rules, settings, and the lease that lets one of them give orders.
package planning

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/server/internal/replica/state/feeds"
	"quarry.example/quarry/server/internal/replica/state/orders"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

const (
	// All rules fit into one answer.
	maxRules, maxRuleBytes = 4096, 1 << 20
	// refillTime is how much uptime stores are given to report the keys of a reset. One that is silent for so long is down.
	refillTime = 30 * rules.TickMillis
)

// Table is empty before version 6.
type Table struct {
	// rules is in order of name. Their keys and lists are never changed.
	rules    []rule
	settings placement.Settings
	revision uint64
	// refilled is the uptime until which the last reset counts as recent.
	refilled int64
	lease
	// clock has the uptime.
	clock  *feeds.Table
	orders *orders.Table
}

type rule struct {
	placement.Rule
	bytes int
	// saved is the uptime from which its TTL counts.
	saved int64
}

// New returns an empty table.
func New(clock *feeds.Table, o *orders.Table) *Table { return &Table{clock: clock, orders: o} }

func (t *Table) newRule(given *quarryv1.PlacementRule) rule {
	r := rule{Rule: wire.RuleFromProto(given), saved: t.clock.Uptime}
	// A snapshot has less time left, and must give the same size.
	timeless := wire.RuleToProto(&r.Rule)
	timeless.TtlMillis = 0
	r.bytes = proto.Size(timeless)
	return r
}

func (t *Table) find(name string) (at int, found bool) {
	return slices.BinarySearchFunc(t.rules, name, func(r rule, name string) int { return cmp.Compare(r.Name, name) })
}

// ValidateRule refuses a rule that no cluster can have.
func ValidateRule(given *quarryv1.PlacementRule) error {
	return refusal.Invalid.If(new(wire.RuleFromProto(given)).Validate())
}

// SaveRule adds a rule, or replaces the one of its name. stores has the labels of those that can be given peers.
func (t *Table) SaveRule(request *quarryv1.SaveRuleRequest, stores []map[string]string, version rules.Version) error {
	if err := ValidateRule(request.GetRule()); err != nil {
		return err
	}
	r := t.newRule(request.GetRule())
	count, bytes := 1, r.bytes
	for i := range t.rules {
		if other := &t.rules[i]; other.Name != r.Name {
			yields := version >= rules.Version8 && (r.IsDefault() || other.IsDefault())
			if err := r.CheckBeside(&other.Rule); err != nil && !yields {
				return refusal.Invalid.If(err)
			}
			count, bytes = count+1, bytes+other.bytes
		}
	}
	if count > maxRules || bytes > maxRuleBytes {
		return refusal.Invalid.Because("a cluster has at most %d rules, of %d MiB in all", maxRules, maxRuleBytes>>20)
	}
	if err := r.CheckStores(stores); err != nil && !request.GetAllowUnmet() {
		return refusal.Invalid.Because(`the rule cannot be met, since %v: "quarry stores" lists them, and --allow-unmet saves it all the same`, err)
	}
	if at, found := t.find(r.Name); found {
		t.noteChange(&t.rules[at])
		t.rules[at] = r
	} else {
		t.rules = slices.Insert(t.rules, at, r)
	}
	t.noteChange(&r)
	return nil
}

// noteChange follows the coming or going of a rule, after which its keys may need more peers or regions than a planner knew.
func (t *Table) noteChange(r *rule) {
	t.revision++
	t.orders.CancelMerges(r.Range)
	if r.Peers != 0 {
		t.orders.CancelDrops(r.Range)
	}
}

// DropRule deletes a rule.
func (t *Table) DropRule(_ rules.Step, request *quarryv1.DropRuleRequest) (*quarryv1.DropRuleResponse, error) {
	at, found := t.find(request.GetName())
	if !found {
		return nil, refusal.NotFound.Because("there is no rule named %.256q", request.GetName())
	}
	t.noteChange(&t.rules[at])
	t.rules = slices.Delete(t.rules, at, at+1)
	return &quarryv1.DropRuleResponse{}, nil
}

func (t *Table) timeLeft(r *rule) time.Duration {
	return max(r.TTL-time.Duration(t.clock.Uptime-r.saved)*time.Millisecond, 0)
}

// Tick ends the rules and leases whose time is up.
func (t *Table) Tick() {
	t.rules = slices.DeleteFunc(t.rules, func(r rule) bool {
		ends := r.TTL != 0 && t.timeLeft(&r) == 0
		if ends {
			t.noteChange(&r)
		}
		return ends
	})
	t.forget(func(p planner) bool { return p.until <= t.clock.Uptime })
}

// ValidateSettings refuses settings that no planner can go by.
func ValidateSettings(given *quarryv1.PlannerSettings) error {
	return refusal.Invalid.If(wire.SettingsFromProto(given).Validate())
}

// SaveSettings changes the planners' settings.
func (t *Table) SaveSettings(_ rules.Step, request *quarryv1.SavePlannerSettingsRequest) (*quarryv1.SavePlannerSettingsResponse, error) {
	if err := ValidateSettings(request.GetSettings()); err != nil {
		return nil, err
	}
	if request.GetReplace() {
		t.settings = placement.Settings{}
	}
	t.settings = wire.SettingsFromProto(request.GetSettings()).Or(t.settings)
	t.revision++
	return &quarryv1.SavePlannerSettingsResponse{}, nil
}

// NoteReset says that the map has forgotten some keys.
func (t *Table) NoteReset() { t.refilled = t.clock.Uptime + refillTime }

// Placement returns the rules and settings, whose contents must not be changed.
func (t *Table) Placement() *quarryv1.GetPlacementResponse {
	answer := &quarryv1.GetPlacementResponse{Settings: wire.SettingsToProto(t.settings), Revision: t.revision, LatelyReset: t.clock.Uptime < t.refilled}
	for _, r := range t.rules {
		r.TTL = t.timeLeft(&r)
		answer.Rules = append(answer.Rules, wire.RuleToProto(&r.Rule))
	}
	return answer
}

// Sections are the table's part of a snapshot. They come after the one that has the uptime.
func (t *Table) Sections() []rules.Section {
	return []rules.Section{
		{Number: 360, Capture: t.captureRules, Load: t.loadRules},
		{Number: 361, Save: t.saveLease, Load: t.loadLease},
	}
}

func (t *Table) captureRules() func() []byte {
	frozen := Table{rules: slices.Clone(t.rules), settings: t.settings, revision: t.revision, refilled: t.refilled, clock: &feeds.Table{Uptime: t.clock.Uptime}}
	return func() []byte {
		// All of its text was decoded from the log.
		buf, _ := rules.AppendRecords(wire.AppendUints(nil, uint64(frozen.refilled)), []*quarryv1.GetPlacementResponse{frozen.Placement()})
		return buf
	}
}

func (t *Table) loadRules(d *wire.Decoder) {
	t.refilled = int64(d.Uint())
	rules.ReadRecords(d, func(saved *quarryv1.GetPlacementResponse) {
		t.settings, t.revision = wire.SettingsFromProto(saved.GetSettings()), saved.GetRevision()
		for _, r := range saved.GetRules() {
			t.rules = append(t.rules, t.newRule(r))
		}
	})
}
