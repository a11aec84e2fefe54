package state

import (
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// ahead is what the counters keep, from version 5 on, of the times when timestamps lead the clock.
type ahead struct {
	// until is the last timestamp that did. Up to there, a timestamp does not say when it was handed out.
	until region.Timestamp
	// uptime and clock are those of the last restore or forced recovery. A restore's clock includes the lost leader's lead.
	uptime, clock int64
}

func saveAhead(t *tables) []byte {
	return wire.AppendUints(nil, uint64(t.ahead.until), uint64(t.ahead.uptime), uint64(t.ahead.clock))
}

func loadAhead(t *tables, d *wire.Decoder) {
	t.ahead = ahead{until: region.Timestamp(d.Uint()), uptime: int64(d.Uint()), clock: int64(d.Uint())}
}
