package feeds

import (
	"slices"
	"sort"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

const (
	// SamplesPerWindow bounds a timeline. The retention point trails by up to one sample more than the window.
	SamplesPerWindow = 1024
	// recentSamples is how many of the last ticks all have a sample.
	recentSamples = 16
)

// timeline samples a rising timestamp against uptime, oldest first. The difference between two
// timestamps says nothing about the time between them, since they follow a fast clock for good.
type timeline []sample

type sample struct {
	uptime    int64
	timestamp region.Timestamp
}

// add keeps every one of the recent samples, and thins out those before.
func (l *timeline) add(now sample, window int64, recent int) {
	*l = append(*l, now)
	aged := len(*l) - 1 - recent
	if aged > 0 && (*l)[aged].uptime-(*l)[aged-1].uptime < window/SamplesPerWindow {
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
	rules.ReadEach(d, func() { l = append(l, sample{int64(d.Uint()), region.Timestamp(d.Uint())}) })
	return l
}
