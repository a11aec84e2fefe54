//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// A feed follows keys to the store that has taken them over, however late its report is.
func TestTH1_ATakeoverWaitsForNoReport(t *testing.T) { require.True(t, overtakes(t, false)) }

// The report has arrived.
func TestTH1_Control(t *testing.T) { require.True(t, overtakes(t, true)) }

// overtakes reports whether a store is followed in place of a leader from which nothing more arrives.
func overtakes(t *testing.T, reported bool) bool {
	f, now := frontier.New(frontier.Output{}), region.Timestamp(1)
	f.Start(region.Range{}, now)
	mapped := region.Span{Region: region.Region{ID: 1, Leader: 1, Epoch: region.Epoch{Version: 1}, Term: 1}}
	offer := func(store uint64, rank storewire.Rank) (followed bool) {
		s := f.Follow(store, func(frontier.Lane) {})
		publish := func(kind storewire.Kind) {
			now++
			at := s.Cursor().Position
			events := storewire.AppendEvent(nil, at, &storewire.Event{Kind: kind, Change: region.Change{Timestamp: now}})
			require.NoError(t, s.Apply(&storewire.Batch{From: at, To: at + uint64(len(events)), Events: events}))
		}
		answer := func(parts ...storewire.Part) {
			for lane := range frontier.Lanes {
				for scan := s.NextScan(lane); scan != nil; scan = s.NextScan(lane) {
					if len(parts) > 0 && scan.Doubts(&parts[0]) {
						scan.Mapped(&parts[0], &mapped)
					}
					s.Answer(scan, &storewire.Answer{Cursor: s.Cursor(), Tick: f.Newest(), Covered: 1, Parts: parts})
					s.ApplyAnswer(lane)
				}
			}
		}
		for range 10 {
			publish(storewire.Tick)
			answer()
		}
		publish(storewire.Offer)
		for range 10 {
			publish(storewire.Tick)
			answer(storewire.Part{Rank: rank})
		}
		return f.Advance() == now
	}
	require.True(t, offer(1, storewire.RankOf(mapped.Epoch, mapped.Term)))
	if reported {
		mapped.Leader, mapped.Term = 2, 2
	}
	return offer(2, storewire.RankOf(mapped.Epoch, 2))
}
