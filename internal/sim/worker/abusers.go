package worker

import (
	"quarry.example/quarry/server/internal/sim/abusers"
	"quarry.example/quarry/server/internal/sim/measure"
)

// PrepareAbusers puts the sick stores' regions in the map.
func (l *Load) PrepareAbusers(None, *None) (err error) {
	if l.assigned.Abusers.Of == 0 {
		return nil
	}
	l.abusers, err = abusers.Prepare(l.ctx, abusers.Config{
		Workload: l.workload, Keys: l.keys, Clock: l.clock, Client: l.client, Cluster: l.clientConfig(), Share: l.assigned.Abusers,
	})
	return err
}

// FinishAbusers returns what the abusers got done, once they have ended.
func (l *Load) FinishAbusers(_ None, sheet *measure.Sheet) error {
	if l.abusers != nil {
		*sheet = *l.abusers.Finish()
	}
	return nil
}
