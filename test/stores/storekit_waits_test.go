package stores

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storekit"
)

// abandon writes 4 MiB, and leaves as soon as left returns. It returns the write's error.
func (s *scripted) abandon(key string, left func(refused <-chan struct{})) error {
	ctx, leave := context.WithCancel(s.t.Context())
	defer leave()
	refused, answer := make(chan struct{}), make(chan error, 1)
	go func() {
		defer close(refused)
		answer <- harness.ErrorOf(s.kit.Write(ctx, region.Change{Key: []byte(key), Value: make([]byte, 4<<20)}))
	}()
	left(refused)
	leave()
	return <-answer
}

func TestStorekitBoundsTheWritesThatASlowLogKeepsForNobody(t *testing.T) {
	t.Parallel()
	s := startScripted(t)
	var kept []storekit.Write
	propose := func(key string) error {
		return s.abandon(key, func(refused <-chan struct{}) {
			select {
			case w := <-s.proposed:
				kept = append(kept, w)
			case <-refused:
			}
		})
	}
	// A stall can outlast a confirmation, and the region is then not served while it has such writes.
	term := uint64(2)
	for err := propose("a"); !errors.Is(err, client.ErrOverloaded); err = propose("a") {
		if errors.Is(err, storekit.ErrNotLeader) {
			term, kept = term+1, nil
			s.lead("", term)
		}
		require.LessOrEqual(t, len(kept), 8)
	}
	require.Len(t, kept, 8)

	w, answer := s.begin("x")
	require.NoError(t, errors.Join(s.apply(2, w), <-answer), "another region takes writes")
	for _, w := range kept {
		require.NoError(t, s.apply(term, w))
	}
	s.begin("a")
}

func TestStorekitTakesBackTheWritesThatWaitForTheReplicasInVain(t *testing.T) {
	t.Parallel()
	s := startScripted(t)
	// The kit takes no more timestamps for a region while Propose blocks, as in an outage.
	for range cap(s.proposed) {
		s.proposed <- storekit.Write{}
	}
	for range 64 {
		err := s.abandon("a", func(<-chan struct{}) { time.Sleep(time.Millisecond) })
		require.True(t, errors.Is(err, context.Canceled) || errors.Is(err, storekit.ErrNotLeader), err)
	}
	for range cap(s.proposed) {
		<-s.proposed
	}
	// Only the first was on its way. Any other that had been kept would come before this one.
	go func() {
		for errors.Is(harness.ErrorOf(s.kit.Write(t.Context(), region.Change{Key: []byte("b")})), storekit.ErrNotLeader) {
			time.Sleep(time.Millisecond)
		}
	}()
	made := 0
	for w := <-s.proposed; string(w.Changes[0].Key) == "a"; w = <-s.proposed {
		require.NoError(t, s.apply(2, w))
		made++
	}
	require.LessOrEqual(t, made, 1)
}

func TestStorekitKnowsAPeersAddressWhileTheReplicasAreDown(t *testing.T) {
	t.Parallel()
	s := startScripted(t)
	known, err := s.kit.Peer(t.Context(), 1)
	require.NoError(t, err)
	s.rig.Lose()
	// The list is due to be read again, and this caller waits for that.
	time.Sleep(time.Second)
	go func() { _, _ = s.kit.Peer(t.Context(), 2) }()
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	peer, err := s.kit.Peer(ctx, 1)
	require.NoError(t, err)
	require.Equal(t, known.Address, peer.Address)
}
