package counters

import (
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Ahead is what the counters keep, from version 5 on, of the times when timestamps lead the clock.
type Ahead struct {
	// Until is the last timestamp that did. Up to there, a timestamp does not say when it was handed out.
	Until region.Timestamp
	// Uptime and Clock are those of the last restore or forced recovery. A restore's clock includes the lost leader's lead.
	Uptime, Clock int64
}

func (t *Table) saveAhead() []byte {
	return wire.AppendUints(nil, uint64(t.Ahead.Until), uint64(t.Ahead.Uptime), uint64(t.Ahead.Clock))
}

func (t *Table) loadAhead(d *wire.Decoder) {
	t.Ahead = Ahead{Until: region.Timestamp(d.Uint()), Uptime: int64(d.Uint()), Clock: int64(d.Uint())}
}
