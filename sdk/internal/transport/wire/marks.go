package wire

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

// MarkToProto converts a mark.
func MarkToProto(m region.Mark) *quarryv1.Mark {
	return &quarryv1.Mark{Registration: m.Registration, Saves: m.Saves}
}

// MarkFromProto converts a mark, which may be nil.
func MarkFromProto(m *quarryv1.Mark) region.Mark {
	return region.Mark{Registration: m.GetRegistration(), Saves: m.GetSaves()}
}
