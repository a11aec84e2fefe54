package stores

import (
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// AdmitsUnchanged reports whether AdmitTimestamps would take a payload, and change nothing.
func (t *Table) AdmitsUnchanged(payload []byte) bool {
	d := wire.Decode(payload)
	_, session := d.Uint(), d.Uint()
	own, err := t.process(session)
	if err != nil || t.gate.closed || own != nil && (own.unproven || own.liveUntil != t.feeds.Uptime+lease) {
		return false
	}
	if !d.More() {
		return true
	}
	mark := region.Mark{Registration: d.Uint(), Saves: d.Uint()}
	return own != nil && own.folder != nil && !d.More() &&
		(mark == region.Mark{} || mark.Registration == own.folder.registration && mark.Compare(own.folder.mark) <= 0)
}
