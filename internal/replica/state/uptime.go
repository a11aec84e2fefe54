package state

import (
	"slices"
	"sort"
	"time"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// TickPeriod is how long the cluster must have had a leader since the last Tick before another is proposed.
//
// Uptime is the sum of the periods in the log, in milliseconds. Expiry, retention and stores' leases
// are measured in it, so that neither a wrong wall clock nor an outage counts.
const TickPeriod = time.Second

const tickMillis = int64(TickPeriod / time.Millisecond)

const (
	// samplesPerWindow bounds a timeline. The retention point trails by up to one sample more than the window.
	samplesPerWindow = 1024
	// recentSamples is how many of the last ticks all have a sample, from version 3 on.
	recentSamples = 16
)

func (m *Machine) tick(s step, payload []byte) error {
	// A new leader may propose the same tick as the last one did.
	if d := wire.Decode(payload); s.version >= Version4 && d.More() && int64(d.Uint()) != m.feeds.uptime {
		return nil
	}
	m.catchUpTimestamps(s)
	m.feeds.tick(s, m.lastTimestamp)
	m.stores.tick(m.feeds.uptime)
	m.tickRoll()
	m.settleOrders()
	return nil
}

// Uptime returns the sum of the periods in the log, in milliseconds.
func (m *Machine) Uptime() int64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.feeds.uptime
}

// timeline samples a rising timestamp against uptime, oldest first. The difference between two
// timestamps says nothing about the time between them, since they follow a fast clock for good.
type timeline []sample

type sample struct {
	uptime    int64
	timestamp region.Timestamp
}

func (l *timeline) add(version Version, now sample, window int64) {
	*l = append(*l, now)
	aged := len(*l) - 1
	if version >= Version3 {
		aged -= recentSamples
	}
	if aged > 0 && (*l)[aged].uptime-(*l)[aged-1].uptime < window/samplesPerWindow {
		*l = slices.Delete(*l, aged, aged+1)
	}
}

// lower brings down the samples that are later than ts.
func (l *timeline) lower(ts region.Timestamp) {
	for i := range *l {
		(*l)[i].timestamp = min((*l)[i].timestamp, ts)
	}
}

// at returns a timestamp that had been reached by the given uptime, or 0.
func (l *timeline) at(uptime int64) region.Timestamp {
	return l.timestamp(sort.Search(len(*l), func(i int) bool { return (*l)[i].uptime > uptime }) - 1)
}

// tickBefore returns a timestamp that had been reached at least a tick before ts was, or 0.
func (l *timeline) tickBefore(ts region.Timestamp) region.Timestamp {
	return l.timestamp(sort.Search(len(*l), func(i int) bool { return (*l)[i].timestamp >= ts }) - 2)
}

func (l *timeline) timestamp(index int) region.Timestamp {
	if index < 0 {
		return 0
	}
	return (*l)[index].timestamp
}

// trim is at, and forgets what is older.
func (l *timeline) trim(uptime int64) region.Timestamp {
	for len(*l) > 1 && (*l)[1].uptime <= uptime {
		*l = (*l)[1:]
	}
	return l.at(uptime)
}

func (l *timeline) appendTo(buf []byte) []byte {
	buf = wire.AppendUints(buf, uint64(len(*l)))
	for _, s := range *l {
		buf = wire.AppendUints(buf, uint64(s.uptime), uint64(s.timestamp))
	}
	return buf
}

func readTimeline(d *wire.Decoder) (l timeline) {
	readEach(d, func() { l = append(l, sample{int64(d.Uint()), region.Timestamp(d.Uint())}) })
	return l
}

// readEach calls read once for each item of a counted list.
func readEach(d *wire.Decoder, read func()) {
	for n := d.Uint(); n > 0 && d.Err() == nil; n-- {
		read()
	}
}
