package storehost

import (
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
)

// resize gives some keys' regions sizes of their own.
type resize struct {
	keys   region.Range
	bytes  workload.Dist
	undone bool
}

// Resize has the regions that touch span draw their sizes from bytes, from each one's next
// heartbeat until undo is called. Where resizes overlap, the latest counts.
func (h *Host) Resize(span workload.Span, bytes workload.Dist) (undo func()) {
	r := &resize{keys: h.cfg.Keys.SpanRange(span), bytes: bytes}
	h.locked(func() { h.reports.resizes = append(h.reports.resizes, r) })
	return func() { h.locked(func() { r.undone = true }) }
}

// measure draws the size that a heartbeat carries, if it carries a new one.
func (h *Host) measure(row *table.Row) {
	sizing, bytes := uint16(0), &h.cfg.Workload.Cluster.RegionBytes
	for i, r := range slices.Backward(h.reports.resizes) {
		if !r.undone && r.keys.Overlaps(h.table.Range(row)) {
			sizing, bytes = uint16(i+1), &r.bytes
			break
		}
	}
	if row.Sizing != sizing || h.chance(h.cfg.Workload.Heartbeats.ChangedFraction) {
		row.Sizing, row.Bytes = sizing, uint64(bytes.Int(h.rng))
	}
}
