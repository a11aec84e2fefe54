package ledger

import (
	"quarry.example/quarry/internal/transport/hops"
	"quarry.example/quarry/server/internal/sim/measure"
)

// enterPath adds a heartbeat of the load to the sample of hops, unless it is excused.
func (l *Ledger) enterPath(path *hops.Path) {
	parts, whole := l.skews.Divide(path)
	r := l.find(path.Tag)
	if !whole || r == nil || l.schedule == nil || r.Due < l.schedule.Load.From {
		return
	}
	parts[measure.StoreLate] = r.Sent - r.Due
	if _, excused := l.schedule.Excuse(r.Due, r.Due+parts.Total()); !excused {
		l.sheet.Hops.Add(parts)
	}
}
