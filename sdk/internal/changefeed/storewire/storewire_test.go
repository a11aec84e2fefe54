package storewire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

func keysOf(start, end string) region.Range {
	return region.Range{Start: []byte(start), End: []byte(end)}
}

func sampleEvents() []Event {
	return []Event{
		{Kind: Commit, Change: region.Change{Key: []byte("k"), Value: []byte("v"), Timestamp: 6}},
		{Kind: Commit, Change: region.Change{Key: []byte("other"), Timestamp: 6, Deleted: true}},
		{Kind: Hold, Txn: 4, Change: region.Change{Key: []byte("k"), Timestamp: 5}},
		{Kind: Unhold, Txn: 4, Change: region.Change{Key: []byte("other")}},
		{Kind: Tick, Change: region.Change{Timestamp: 8}},
		{Kind: Offer, Keys: keysOf("a", "b")},
		{Kind: Leave, Keys: keysOf("a", "b")},
	}
}

func TestFilteredEventsKeepTheirPositions(t *testing.T) {
	sent := Batch{Run: 9, From: 1<<32 - 40, Filter: 3}
	var want []Event
	var positions []uint64
	for _, event := range sampleEvents() {
		sent.Events = AppendEvent(sent.Events, sent.From+uint64(len(sent.Events)), &event)
		if sent.To = sent.From + uint64(len(sent.Events)); string(event.Key) != "other" {
			want, positions = append(want, event), append(positions, sent.To)
		}
	}
	var cutter Cutter
	cutter.Reset(sent.Events)
	pieces, length, err := cutter.Cut(nil, func(key []byte) bool { return string(key) == "k" })
	require.NoError(t, err)
	sent.Events = slices.Concat(pieces...)
	var got Batch
	require.NoError(t, got.Decode(append(AppendBatchHead(nil, 0, OpBatch, &sent, length), sent.Events...)[wire.HeaderBytes:]))
	require.Equal(t, sent, got)
	for i := range want {
		var event Event
		got.Events = got.Events[event.Read(got.Events):]
		require.Equal(t, positions[i], got.Position(&event))
		event.mark, event.Encoded = 0, nil
		require.Equal(t, want[i], event)
	}
	require.Empty(t, got.Events)
}

func sampleScan() (Scan, Answer) {
	change := feedwire.AppendChange(nil, &region.Change{Key: []byte("b"), Timestamp: 6})
	return Scan{Ranges: []Asked{{Keys: keysOf("a", "c"), Purpose: Attach, After: 5, Unmapped: true}, {Keys: keysOf("c", "f")}}, Through: 9, MaxBytes: 100},
		Answer{Cursor: Cursor{1, 2}, Tick: 3, Covered: 1, Next: []byte("d"), Full: true, Failure: "why", Parts: []Part{
			{Keys: keysOf("b", "c"), Changes: change, Holds: []holdtree.Hold{{Key: "b", Txn: 4, After: 7}}},
			{Asked: 1, Keys: keysOf("c", "d"), Outcome: Failed, Changes: []byte{}},
		}}
}

func TestScansSurviveEncoding(t *testing.T) {
	scan, answer := sampleScan()
	var gotScan Scan
	var gotAnswer Answer
	require.NoError(t, gotScan.Decode(AppendScan(nil, &scan)))
	require.NoError(t, gotAnswer.Decode(AppendAnswer(nil, &answer), &scan))
	require.Equal(t, scan, gotScan)
	require.Equal(t, answer, gotAnswer)
}

func TestAnAnswerMustFitItsScan(t *testing.T) {
	for name, spoil := range map[string]func(*Answer){
		"keys not asked for":   func(a *Answer) { a.Parts[0].Keys = keysOf("b", "d") },
		"a change outside":     func(a *Answer) { a.Parts[0].Keys = keysOf("a", "b") },
		"parts out of order":   func(a *Answer) { a.Parts[0], a.Parts[1] = a.Parts[1], a.Parts[0] },
		"no such range":        func(a *Answer) { a.Parts[1].Asked = 2 },
		"going on from afar":   func(a *Answer) { a.Next = []byte("z") },
		"a truncated change":   func(a *Answer) { a.Parts[0].Changes = a.Parts[0].Changes[:5] },
		"an empty partial key": func(a *Answer) { a.Parts[1].Outcome = Partial },
	} {
		scan, answer := sampleScan()
		spoil(&answer)
		require.ErrorIs(t, new(Answer).Decode(AppendAnswer(nil, &answer), &scan), wire.ErrMalformed, name)
	}
}

func FuzzDecode(f *testing.F) {
	scan, answer := sampleScan()
	f.Add(AppendScan(nil, &scan))
	f.Add(AppendAnswer(nil, &answer))
	for _, event := range sampleEvents() {
		f.Add(AppendEvent(nil, 0, &event))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		require.LessOrEqual(t, new(Event).Read(body), len(body))
		var first, second Answer
		if first.Decode(body, &scan) == nil {
			require.NoError(t, second.Decode(AppendAnswer(nil, &first), &scan))
			require.Equal(t, first.Parts, second.Parts)
		}
		var request Scan
		if request.Decode(body) == nil {
			require.NoError(t, new(Scan).Decode(AppendScan(nil, &request)))
		}
	})
}

func TestMovesCountsOffersAndLeavesThoughTheLastIsCutShort(t *testing.T) {
	var batch Batch
	for kind := Commit; kind <= Leave; kind++ {
		batch.Events = AppendEvent(batch.Events, 0, &Event{Kind: kind, Keys: keysOf("a", "b")})
	}
	require.Equal(t, 2, batch.Moves())
	batch.Events = batch.Events[:len(batch.Events)-1]
	require.Equal(t, 2, batch.Moves())
}
