package storehost

import (
	"cmp"
	"errors"
	"slices"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

// recover fills the table from the initial map and the records of what has changed since, with
// every term raised by the restarts in between. It returns the handovers that were under way.
func (h *Host) recover() ([]*departure, error) {
	records := map[uint64]*simpb.SimRegionRecord{}
	h.handovers = handovers{leaving: map[table.Slot]*departure{}, receipts: map[uint64]*simpb.SimReceipts{}}
	err := errors.Join(
		h.disk.Regions(func(id uint64, record *simpb.SimRegionRecord) { records[id] = record }),
		h.disk.Receipts(func(from uint64, receipts *simpb.SimReceipts) { h.handovers.receipts[from] = receipts }),
	)
	if err != nil {
		return nil, err
	}
	h.recoverInitial(records)
	var departures []*departure
	for _, record := range records {
		if record.GetRegion() == nil {
			continue
		}
		r := wire.RegionFromProto(record.GetRegion())
		r.Term += h.life - record.GetLife()
		row := h.addRegion(rowOf(&r), r.Range)
		h.noteLed(r.Range)
		if record.GetHandover() != nil {
			row.State = table.Frozen
			departures = append(departures, &departure{row: row, keys: r.Range, handover: record.GetHandover()})
		}
	}
	return departures, nil
}

// recoverInitial adds the host's initial regions that have no record. They lie in memory in the
// order of their heartbeats, which is no order of their keys.
func (h *Host) recoverInitial(records map[uint64]*simpb.SimRegionRecord) {
	type placed struct {
		slot int32
		row  table.Slot
	}
	var all []placed
	var r region.Region
	for _, s := range h.ordered {
		for slot := range h.cfg.Keys.LedBy(s.id) {
			if records[h.cfg.Keys.ID(slot)] != nil {
				continue
			}
			h.cfg.Keys.Fill(&r, slot)
			r.Term += h.life
			row := h.table.Place(rowOf(&r), r.Range)
			row.Turn = s.rota.Add(uint32(row.Slot()))
			all = append(all, placed{int32(slot), row.Slot()})
		}
	}
	slices.SortFunc(all, func(a, b placed) int { return cmp.Compare(a.slot, b.slot) })
	for _, p := range all {
		h.table.Index(p.row)
		h.load.everLed.Add(int(p.slot))
		*h.load.hint(int(p.slot)) = p.row
	}
}
