package state

import (
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// runMessage runs a command whose payload and reply are protobuf messages.
func runMessage[Request any, Pointer rules.Message[Request], Response proto.Message](
	m *Machine, s rules.Step, payload []byte, handle func(rules.Step, Pointer) (Response, error),
) error {
	request := Pointer(new(Request))
	if err := proto.Unmarshal(payload, request); err != nil {
		return refusal.Invalid.If(err)
	}
	response, err := handle(s, request)
	if err == nil {
		m.replies, err = proto.MarshalOptions{Deterministic: true}.MarshalAppend(m.replies, response)
	}
	return err
}

// timed returns the step with "now" as a timestamp.
func (m *Machine) timed(s rules.Step) rules.Step {
	m.counters.CatchUp(s, m.feeds.Retention)
	s.Timestamp = m.counters.LastTimestamp
	return s
}

func (m *Machine) allocateIDs(s rules.Step, payload []byte) error {
	if m.closed() {
		return refusal.ErrClosed
	}
	first, err := m.counters.AllocateIDs(s, payload)
	if err == nil {
		m.replies = wire.AppendUints(m.replies, first)
	}
	return err
}

func (m *Machine) allocateTimestamps(s rules.Step, payload []byte) error {
	served, err := m.registry.AdmitTimestamps(s, payload)
	if err != nil {
		return err
	}
	if !served {
		m.replies = wire.AppendUints(m.replies, 0)
		return nil
	}
	first, err := m.counters.AllocateTimestamps(m.timed(s), payload)
	if err == nil {
		m.replies = wire.AppendUints(m.replies, first)
	}
	return err
}

func (m *Machine) saveSubscription(s rules.Step, request *quarryv1.SaveSubscriptionRequest) (*quarryv1.SaveSubscriptionResponse, error) {
	response, err := m.feeds.SaveSubscription(s, request)
	m.counters.LastTimestamp = max(m.counters.LastTimestamp, region.Timestamp(response.GetSubscription().GetContentsEnd()))
	return response, err
}

func (m *Machine) saveRule(s rules.Step, request *quarryv1.SaveRuleRequest) (*quarryv1.SaveRuleResponse, error) {
	if rule := request.GetRule(); rule != nil && s.Version < Version8 {
		rule.SplitAfter, rule.MaxBytes = nil, 0
	}
	return &quarryv1.SaveRuleResponse{}, m.planning.SaveRule(request, m.registry.LabelsOfStaying(), s.Version)
}

func (m *Machine) tick(s rules.Step, payload []byte) error {
	repeats := m.tickRepeats(payload)
	if s.Version >= Version9 {
		d := wire.Decode(payload)
		_, doubted, jumped := d.Uint(), d.Uint() != 0, d.Uint() != 0
		// A leader tells of each doubt once, so a repeat's count too.
		if !repeats || doubted || jumped {
			m.feeds.NoteClocks(s, doubted, jumped)
		}
	}
	if repeats {
		return nil
	}
	m.feeds.Tick(m.timed(s))
	m.registry.Tick(s)
	m.surveys.Tick()
	m.planning.Tick()
	m.orders.SettleAll()
	return nil
}

// tickRepeats says whether a new leader has proposed the same tick as the last one did.
func (m *Machine) tickRepeats(payload []byte) bool {
	d := wire.Decode(payload)
	return d.More() && int64(d.Uint()) != m.feeds.Uptime
}
