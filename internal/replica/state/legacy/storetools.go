package legacy

import (
	"maps"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// A tool that registers a store and takes a timestamp makes the same calls as the store's next process.
// From version 5 on, a caller that shows a sign of being a tool takes no store from a live owner.

// toolSigns are bits.
type toolSigns uint64

const (
	// listedRecord is a record that came from a list of stores.
	listedRecord toolSigns = 1 << iota
	adminCertificate
)

func signsOf(version rules.Version, request *quarryv1.RegisterStoreRequest) (signs toolSigns) {
	if version < rules.Version5 || request.GetSession() == 0 {
		return 0
	}
	if request.GetStore().GetPosition() != 0 {
		signs |= listedRecord
	}
	if request.GetByAdmin() {
		signs |= adminCertificate
	}
	return signs
}

func (s *store) noteTool(session uint64, signs toolSigns) {
	maps.DeleteFunc(s.tools, func(other uint64, _ toolSigns) bool { return other == session || !slices.Contains(s.sessions, other) })
	if signs == 0 {
		return
	}
	if s.tools == nil {
		s.tools = map[uint64]toolSigns{}
	}
	s.tools[session] = signs
}

// spares says that the session may be a tool, and that the store's owner is live. Stores do run with an administrator's
// certificate, and reports of regions name no session, so they would keep such a store waiting for itself.
func (t *sessionTable) spares(s *store, session uint64) bool {
	signs := s.tools[session]
	return signs != 0 && t.live(s.sessions[0]) || signs&listedRecord != 0 && s.leasedUntil.Load() > t.uptime
}

func (old *Table) saveTools() (buf []byte) {
	for _, s := range old.stores.sorted {
		for _, session := range s.sessions {
			buf = wire.AppendUints(buf, uint64(s.tools[session]))
		}
	}
	return buf
}

func (old *Table) loadTools(d *wire.Decoder) {
	for _, s := range old.stores.sorted {
		for _, session := range s.sessions {
			s.noteTool(session, toolSigns(d.Uint()))
		}
	}
}
