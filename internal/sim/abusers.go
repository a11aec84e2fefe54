package sim

import (
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/internal/sim/measure"
)

// prepareAbusers has the sick stores load their regions, and waits until those are indexed.
func (r *run) prepareAbusers() error {
	if err := each(r.crew.loads, func(p *process) error { return p.call(r.ctx, "PrepareAbusers", none, nil) }); err != nil {
		return err
	}
	_, err := r.waitUntil(probe.Replicas.Healthy)
	return err
}

// finishAbusers collects what the abusers got done.
func (c *checker) finishAbusers() error {
	return ask(c.ctx, c, c.crew.loads, "FinishAbusers", func(*process) any { return none }, func(sheet *measure.Sheet) {
		c.locked(func() { c.sheet.Merge(sheet) })
	})
}
