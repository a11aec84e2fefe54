package storehost

import (
	"errors"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/sim/storehost/table"
	"quarry.example/quarry/internal/wire"
	"quarry.example/quarry/region"
)

// recover fills the table from the initial map and the records of what has changed since, with
// every term raised by the restarts in between. It returns the handovers that were under way.
func (h *Host) recover() ([]*departure, error) {
	records := map[uint64]*quarryv1.SimRegionRecord{}
	h.handovers = handovers{leaving: map[table.Slot]*departure{}, receipts: map[uint64]*quarryv1.SimReceipts{}}
	err := errors.Join(
		h.disk.Regions(func(id uint64, record *quarryv1.SimRegionRecord) { records[id] = record }),
		h.disk.Receipts(func(from uint64, receipts *quarryv1.SimReceipts) { h.handovers.receipts[from] = receipts }),
	)
	if err != nil {
		return nil, err
	}
	slots := h.recoverInitial(records)
	var departures []*departure
	for _, record := range records {
		if record.GetRegion() == nil {
			continue
		}
		r := wire.RegionFromProto(record.GetRegion())
		r.Term += h.life - record.GetLife()
		row := h.table.Add(rowOf(&r), r.Range)
		h.noteLed(r.Range)
		slots = append(slots, row.Slot())
		if record.GetHandover() != nil {
			row.State = table.Frozen
			departures = append(departures, &departure{row: row, keys: r.Range, handover: record.GetHandover()})
		}
	}
	// Heartbeats in key order would flatter the map's caches.
	h.rng.Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
	for _, slot := range slots {
		row := h.table.Row(slot)
		row.Turn = h.leaderOf(row).rota.Add(uint32(slot))
	}
	return departures, nil
}

// recoverInitial adds the host's initial regions that have no record.
func (h *Host) recoverInitial(records map[uint64]*quarryv1.SimRegionRecord) (added []table.Slot) {
	var initial []int
	for _, s := range h.ordered {
		initial = slices.AppendSeq(initial, h.cfg.Keys.LedBy(s.id))
	}
	slices.Sort(initial)
	var r region.Region
	for _, slot := range initial {
		if records[h.cfg.Keys.ID(slot)] == nil {
			h.cfg.Keys.Fill(&r, slot)
			r.Term += h.life
			added = append(added, h.table.Add(rowOf(&r), r.Range).Slot())
			h.load.everLed.add(slot)
		}
	}
	return added
}
