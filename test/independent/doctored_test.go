package independent

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// soundMapRecord is a short history, worked out by hand: a region splits, only its left half is
// heard of, and its late heartbeat is refused.
func soundMapRecord() mapRecord {
	whole := piece{id: 1, to: cells, version: 1, counter: 1, bytes: 10}
	left := piece{id: 2, to: 3, version: 2, counter: 1, bytes: 4}
	calls := []call{
		0:  {kind: reportCall, report: []piece{whole}, saved: []bool{true}, position: 5},
		1:  {kind: reportCall, report: []piece{left}, saved: []bool{true}, position: 7},
		2:  {kind: reportCall, report: []piece{whole}, saved: []bool{false}, position: 8},
		3:  {kind: keyLookup, from: 1, found: left.shown()},
		4:  {kind: keyLookup, from: 5, found: piece{version: 1}},
		5:  {kind: idLookup, id: 1},
		6:  {kind: laneSize, from: 1, to: 5, size: total{bytes: 4, regions: 1, gaps: true}, position: 8},
		7:  {kind: wideSize, size: total{bytes: 4}, position: 8},
		8:  {kind: ballastSize, size: total{bytes: 9}, want: total{bytes: 9}},
		9:  {kind: idCall, first: 1, count: 10},
		10: {kind: idCall, first: 11, count: 1},
		11: {kind: stampCall, first: 100, count: 1},
		12: {kind: stampCall, first: 200, count: 1},
	}
	for i := range calls {
		c := &calls[i]
		c.lane, c.replica, c.sent, c.back = firstSolo, 1, time.Duration(10*i+1), time.Duration(10*i+5)
	}
	return mapRecord{calls: calls, watched: map[uint64]string{2: "left"}, scanned: map[uint64]string{2: "left"}}
}

func TestDoctoredMapHistoriesAreCaught(t *testing.T) {
	require.Empty(t, soundMapRecord().check())
	for _, test := range []struct {
		name, check string
		doctor      func(r *mapRecord)
	}{
		{"an older epoch", "epoch", func(r *mapRecord) { r.calls[3].found = r.calls[0].report[0].shown() }},
		{"an older epoch on a stream", "epoch", func(r *mapRecord) { r.calls[3].found, r.calls[3].unsearched = r.calls[0].report[0].shown(), true }},
		{"a lost report", "linearizable", func(r *mapRecord) { r.calls[3].found = piece{} }},
		{"a late report saved", "linearizable", func(r *mapRecord) { r.calls[2].saved[0] = true }},
		{"a forgotten floor", "linearizable", func(r *mapRecord) { r.calls[4].found = piece{} }},
		{"an evicted region found", "linearizable", func(r *mapRecord) { r.calls[5].found = r.calls[0].report[0].shown() }},
		{"an evicted region counted", "linearizable", func(r *mapRecord) { r.calls[6].size.bytes += 10 }},
		{"a half-built index", "linearizable", func(r *mapRecord) { r.calls[6].size = total{gaps: true} }},
		{"an ID given twice", "linearizable", func(r *mapRecord) { r.calls[10].first = 10 }},
		{"a timestamp that goes back", "linearizable", func(r *mapRecord) { r.calls[12].first = 99 }},
		{"a size older than its query", "position", func(r *mapRecord) { r.calls[6].position = 7 }},
		{"a size from another position", "wide size", func(r *mapRecord) { r.calls[7].size.bytes = 10 }},
		{"a lost heartbeat", "ballast", func(r *mapRecord) { r.calls[8].size.bytes-- }},
		{"a write to a minority", "minority", func(r *mapRecord) { r.minorities = []minority{{1, 10, 20}} }},
		{"a missed removal", "watch", func(r *mapRecord) { r.watched[1] = "whole" }},
	} {
		record := soundMapRecord()
		test.doctor(&record)
		require.Contains(t, record.check(), test.check, test.name)
	}
}

func soundFeedRecord() feedRecord {
	a1, b, a2, late := change{"a", 10, 1}, change{"b", 20, 2}, change{"a", 30, 0}, change{"b", 35, 3}
	return feedRecord{
		end:    40,
		keys:   []string{"a", "b"},
		writes: []write{{a1, 1, 2}, {b, 3, 4}, {a2, 5, 6}, {change{"b", 0, 3}, 7, 8}},
		feeds: []feed{
			{after: 5, deliveries: []delivery{{[]change{b, a1, a2, a1}, 20}, {[]change{a2, late}, 40}}},
			{after: 20, contents: true, deliveries: []delivery{{[]change{a1, b}, 20}, {[]change{a2, late}, 40}}},
		},
	}
}

func TestDoctoredFeedHistoriesAreCaught(t *testing.T) {
	require.Empty(t, soundFeedRecord().check())
	for _, test := range []struct {
		name, check string
		doctor      func(r *feedRecord, first []delivery)
	}{
		{"a lost write", "complete", func(_ *feedRecord, d []delivery) { d[0].changes = d[0].changes[1:] }},
		{"a write that only another got", "complete", func(_ *feedRecord, d []delivery) { d[1].changes = nil }},
		{"a key out of order", "key order", func(_ *feedRecord, d []delivery) { d[0].changes = d[0].changes[2:] }},
		{"a repeat after resolved", "resolved", func(_ *feedRecord, d []delivery) { d[0].resolved = 30 }},
		{"resolved goes back", "resolved", func(_ *feedRecord, d []delivery) { d[1].resolved = 15 }},
		{"a change at the start", "resolved", func(r *feedRecord, _ []delivery) { r.feeds[0].after = 10 }},
		{"a changed repeat", "invented", func(_ *feedRecord, d []delivery) { d[0].changes[3].value = 9 }},
		{"a key outside", "range", func(r *feedRecord, _ []delivery) { r.feeds[0].keys.Start = []byte("b") }},
		{"a repeat not dropped", "repeat", func(r *feedRecord, _ []delivery) { r.feeds[0].deduplicate = true }},
		{"a feed held up", "stalled", func(r *feedRecord, _ []delivery) { r.end++ }},
		{"contents out of order", "contents", func(r *feedRecord, _ []delivery) { slices.Reverse(r.feeds[1].deliveries[0].changes) }},
		{"a commit in the past", "commit order", func(r *feedRecord, _ []delivery) { r.writes[0].sent, r.writes[0].back = 9, 10 }},
	} {
		record := soundFeedRecord()
		test.doctor(&record, record.feeds[0].deliveries)
		require.Contains(t, record.check(), test.check, test.name)
	}
}

func TestDoctoredCheckpointsAndTroublesAreCaught(t *testing.T) {
	sound := func() feedRecord {
		r := soundFeedRecord()
		calls := []checkpointCall{
			0: {kind: resumed, consumer: 1, stamp: 5},
			1: {kind: consumed, consumer: 1, stamp: 20},
			2: {kind: confirmed, consumer: 1, stamp: 20},
			3: {kind: resumed, consumer: 2, stamp: 20},
			4: {kind: consumed, consumer: 1, stamp: 40},
			5: {kind: fenced, consumer: 1, stamp: 40},
			6: {kind: listed, stamp: 20},
		}
		for i := range calls {
			calls[i].sent, calls[i].back = time.Duration(10*i+1), time.Duration(10*i+5)
		}
		r.named = []namedRecord{{created: 5, calls: calls}}
		r.feeds[1].keys.End = []byte("c")
		r.troubles = []trouble{{keys: []region.Range{{Start: []byte("c")}}, mark: 30, reached: []region.Timestamp{20, 40}}}
		return r
	}
	require.Empty(t, sound().check())
	for _, test := range []struct {
		name, check string
		doctor      func(r *feedRecord, calls []checkpointCall)
	}{
		{"a resume past what was consumed", "checkpoint ahead", func(_ *feedRecord, c []checkpointCall) { c[3].stamp = 21 }},
		{"a deposed consumer's progress", "checkpoint ahead", func(_ *feedRecord, c []checkpointCall) { c[6].stamp = 40 }},
		{"a lost save", "checkpoint fell", func(_ *feedRecord, c []checkpointCall) { c[3].stamp = 5 }},
		{"a deposed consumer's save", "fencing", func(_ *feedRecord, c []checkpointCall) { c[5].kind = confirmed }},
		{"the present consumer refused", "fencing", func(_ *feedRecord, c []checkpointCall) { c[5].consumer = 2 }},
		{"a range held by another's trouble", "independent", func(r *feedRecord, _ []checkpointCall) { r.troubles[0].reached[1] = 20 }},
	} {
		record := sound()
		test.doctor(&record, record.named[0].calls)
		require.Contains(t, record.check(), test.check, test.name)
	}
}

// soundFieldRecord has two regions, of which a third evicts one, and then a late repeat of the first two.
func soundFieldRecord() fieldRecord {
	left, right, wide := tile{1, 1, 0, 2}, tile{2, 1, 2, 4}, tile{3, 2, 1, 2}
	r := fieldRecord{
		steps: []step{
			{sent: 1, back: 2, tiles: []tile{left, right}, saved: []bool{true, true}},
			{sent: 3, back: 6, tiles: []tile{wide}, saved: []bool{true}},
			{sent: 7, back: 8, tiles: []tile{left, right}, saved: []bool{false, true}, late: true},
		},
		sightings: []sighting{
			0: {kind: fieldByKey, asked: []uint32{0, 1}, tiles: []tile{{version: 1}, wide}},
			1: {kind: fieldByID, asked: []uint32{1, 2}, tiles: []tile{{}, right}},
			2: {kind: fieldSize, size: total{bytes: 3, inside: 3, regions: 2, gaps: true}},
			3: {kind: fieldWatch, asked: []uint32{0, 1}, tiles: []tile{{}, wide}},
			4: {kind: fieldRoutes, asked: []uint32{0, 3}, tiles: []tile{{}, right}},
		},
	}
	for i := range r.sightings {
		r.sightings[i].sent, r.sightings[i].back = 9, 10
	}
	r.sightings = append(r.sightings, sighting{kind: fieldByKey, sent: 4, back: 5, asked: []uint32{0, 1}, tiles: []tile{left, wide}})
	return r
}

func TestDoctoredFieldHistoriesAreCaught(t *testing.T) {
	require.Empty(t, soundFieldRecord().check())
	evicted := soundFieldRecord().steps[0].tiles[0]
	for _, test := range []struct {
		name, check string
		doctor      func(r *fieldRecord, s []sighting)
	}{
		{"an evicted region saved", "field verdict", func(r *fieldRecord, _ []sighting) { r.steps[2].saved[0] = true }},
		{"a forgotten floor", fieldByKey, func(_ *fieldRecord, s []sighting) { s[0].tiles[0] = tile{} }},
		{"a region before it was reported", fieldByKey, func(_ *fieldRecord, s []sighting) { s[5].sent, s[5].back = 1, 2 }},
		{"an unswept region found", fieldByID, func(_ *fieldRecord, s []sighting) { s[1].tiles[0] = evicted }},
		{"an unswept region counted", fieldSize, func(_ *fieldRecord, s []sighting) { s[2].size.regions++ }},
		{"a watch that missed a removal", fieldWatch, func(_ *fieldRecord, s []sighting) { s[3].tiles[0] = evicted }},
		{"a route that is kept for good", fieldRoutes, func(_ *fieldRecord, s []sighting) { s[4].tiles[0] = evicted }},
	} {
		record := soundFieldRecord()
		test.doctor(&record, record.sightings)
		require.Contains(t, record.check(), test.check, test.name)
	}
}
