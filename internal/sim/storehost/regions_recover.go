package storehost

import (
	"cmp"
	"slices"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/hostdisk"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

// recover fills the table from the initial map and the records of what has changed since, with
// every term raised by the restarts in between. It returns the handovers that were under way.
func (set *regionSet) recover(d *hostdisk.Disk) (map[*table.Row]*simpb.SimHandover, error) {
	records := map[uint64]*simpb.SimRegionRecord{}
	if err := d.Regions(func(id uint64, record *simpb.SimRegionRecord) { records[id] = record }); err != nil {
		return nil, err
	}
	set.recoverInitial(records)
	interrupted := map[*table.Row]*simpb.SimHandover{}
	for _, record := range records {
		if record.GetRegion() == nil {
			continue
		}
		r := wire.RegionFromProto(record.GetRegion())
		r.Term += set.incarnation - record.GetIncarnation()
		row := set.acquire(rowOf(&r), r.Range)
		if record.GetHandover() != nil {
			row.State = table.Frozen
			interrupted[row] = record.GetHandover()
		}
	}
	return interrupted, nil
}

// recoverInitial adds the host's initial regions that have no record. For cache locality they are
// placed in memory in the order of their heartbeats, and then indexed in the order of their keys.
func (set *regionSet) recoverInitial(records map[uint64]*simpb.SimRegionRecord) {
	type placed struct {
		slot int32
		row  table.Handle
	}
	var all []placed
	var r region.Region
	for _, s := range set.stores.all {
		for _, slot := range slices.Sorted(set.keys.LedBy(s.id)) {
			if records[set.keys.ID(slot)] != nil {
				continue
			}
			set.keys.Fill(&r, slot)
			r.Term += set.incarnation
			row := set.table.Place(rowOf(&r), r.Range)
			row.Turn = s.schedule.Add(uint32(row.Handle()))
			all = append(all, placed{int32(slot), row.Handle()})
		}
	}
	slices.SortFunc(all, func(a, b placed) int { return cmp.Compare(a.slot, b.slot) })
	for _, p := range all {
		set.table.Index(p.row)
		set.everLed.Add(int(p.slot))
		*set.hint(int(p.slot)) = p.row
	}
}
