package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

func (*stillCapture) Stop(region.Range) {}

// An open write holds one subscriber's import back, and a gated import of some of its keys has gone
// ahead. When the keys are let go, no import may take the gated one's changes to be in the log for all.
func TestAReaderThatIsBehindMissesNothingWhenKeysOfAGatedImportChangeHands(t *testing.T) {
	const held, ahead, now region.Timestamp = logBase + 100, logBase + 200, logBase + 300
	for name, caughtUp := range map[string]bool{"while they attach": false, "once they are captured": true} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				s, key, all := b.source, []byte("k"), []region.Range{{}}
				// With the lock held, the imports stay as they are, and are given their changes by hand.
				s.mu.Lock()
				defer s.mu.Unlock()
				s.detach(all)
				s.view.Store(&view{now: now, cutoff: ahead})
				subscribe := func(end string, from region.Timestamp) *span {
					sp := &span{keys: region.Range{Start: key, End: []byte(end)}}
					sp.plan.Store(s.newPlan(sp, &plan{from: from}, nil))
					s.spans.Set(sp)
					return sp
				}
				defer s.spans.Scan(func(sp *span) bool {
					sp.plan.Load().close()
					return true
				})
				// catchUp has a span's import bring the key's changes from where it stands.
				catchUp := func(sp *span, changes ...region.Timestamp) {
					i := s.imports[[2]string{string(key), string(sp.keys.End)}]
					var encoded []byte
					for _, at := range changes {
						if at > i.through() {
							encoded = feedwire.AppendChange(encoded, &region.Change{Key: key, Timestamp: at})
						}
					}
					(&importAttempt{importer: i}).Receive(encoded, changes[len(changes)-1], false)
					s.log.Seal()
				}

				behind, gated := subscribe("z", held), subscribe("y", ahead)
				require.Equal(t, ahead, gated.gate())
				catchUp(gated, now)
				s.attach(region.Range{}, held)
				if b.resolve(held); caughtUp {
					s.serve(region.Range{})
				}
				s.detach(all)
				for _, sp := range []*span{subscribe("x", now), gated, behind} {
					catchUp(sp, held+1, now, now+1)
				}

				cursor := s.log.Open(behind.keys, held)
				defer cursor.Close()
				cursor.Require(behind.gate(), held)
				batch := changelog.Batch{Changes: make([]byte, 0, 1<<10)}
				require.Zero(t, cursor.Read(&batch, held).Base)
				// A subscriber takes a change that is no later than its key's last for a repeat.
				taken := []region.Timestamp{held}
				for change, rest := new(region.Change), batch.Changes; len(rest) > 0; {
					if rest = rest[feedwire.ReadChange(rest, change):]; change.Timestamp > taken[len(taken)-1] {
						taken = append(taken, change.Timestamp)
					}
				}
				require.Equal(t, []region.Timestamp{held + 1, now, now + 1}, taken[1:])
			})
		})
	}
}

// The server goes by a layout that gives the keys to others, as in a handover. An importer that has just started knows only the new one.
func TestKeysThatAreChangingHandsAreGivenAsALastResort(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		s, keys := b.source, region.Range{Start: []byte("a"), End: []byte("b")}
		s.mu.Lock()
		s.detach([]region.Range{{}})
		s.attach(region.Range{}, logBase)
		s.routing.shards[0].servers = []string{"the old holder"}
		s.mu.Unlock()

		require.ErrorIs(t, s.mayExport(keys, false), refusal.NotReady)
		request := &quarryv1.SubscribeRequest{Range: wire.RangeToProto(keys), After: logBase, Peer: true, LastResort: true}
		peer, err := b.admit(security.WithCaller(b.ctx, security.Unchecked()), request, new(sender), nil)
		require.NoError(t, err)
		defer b.dismiss(peer)
		require.EqualValues(t, logBase, peer.available())
		_, shared := s.spans.Get(&span{keys: keys})
		require.False(t, shared, "its own subscribers would join that span")
		require.ErrorIs(t, s.mayExport(keys, false), refusal.NotReady, "its own subscribers keep the old holder")
	})
}
