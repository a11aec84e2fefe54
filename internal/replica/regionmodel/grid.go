package regionmodel

import (
	"encoding/binary"
	"math/rand/v2"

	"quarry.example/quarry/region"
)

// Grid is a map of any size that takes no memory: each region is computed from its place in key
// order. Its keys are like a database's: a common prefix, a table, and 12 to 30 bytes of row.
type Grid struct {
	Regions int
	// Prefix starts every key.
	Prefix []byte
}

const (
	gridStores = 600
	tableRows  = 2000
)

// Key returns the start of region i, which is nil at both ends of the keyspace.
func (g Grid) Key(i int) []byte {
	if i == 0 || i == g.Regions {
		return nil
	}
	noise := rand.NewPCG(uint64(i), 1)
	key := append(append(make([]byte, 0, len(g.Prefix)+48), g.Prefix...), "t_r"...)
	key = binary.BigEndian.AppendUint64(key, uint64(i/tableRows))
	key = binary.BigEndian.AppendUint16(key, uint16(i%tableRows*32))
	end := len(key) + 10 + int(noise.Uint64()%19)
	for len(key) < end {
		key = binary.BigEndian.AppendUint64(key, noise.Uint64())
	}
	return key[:end]
}

// Report returns the first report of region i, whose ID is i+1.
func (g Grid) Report(i int) region.Report {
	r := g.Heartbeat(i, 1)
	r.Short, r.Range = false, region.Range{Start: g.Key(i), End: g.Key(i + 1)}
	r.Peers = []uint64{r.Leader, (r.Leader+6)%gridStores + 1, (r.Leader+99)%gridStores + 1}
	return r
}

// Heartbeat returns a short report of region i, with a size that depends on the counter.
func (g Grid) Heartbeat(i int, counter uint64) region.Report {
	size := 64<<20 + (uint64(i)*2654435761+counter*40503)%(32<<20)
	return region.Report{Short: true, Counter: counter, Region: region.Region{
		ID: uint64(i) + 1, Epoch: region.Epoch{Version: 1, ConfVer: 1}, Term: 1,
		Leader: uint64(i)*7919%gridStores + 1, Bytes: size, Keys: size >> 8,
	}}
}
