package client

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

func TestAWriteInDoubtIsRepeatedUntilTheLogReachesItsPosition(t *testing.T) {
	w := &write{ids: new(writeIDs), id: wire.WriteID{After: 200}, inDoubt: true, bound: true, send: func(context.Context, *grpc.ClientConn) (metadata.MD, error) {
		return nil, wire.ErrPositionAhead
	}}
	require.True(t, retryable(w.try(t.Context(), nil)))
	require.EqualValues(t, 200, w.id.After)
}

func TestAnErrorSaysWhetherAnyTryMayHaveBeenSaved(t *testing.T) {
	full, lost, forgotten := refusal.Overloaded.Because("full"), refusal.Unavailable.Because("lost"), refusal.Forgotten.Because("long ago")
	denied, settled := refusal.Denied.Because("no"), refusal.NotFound.Because("for every try")
	// The first answer is to the try that has no position.
	for name, c := range map[string]struct {
		answers []error
		is      []error
		ids     int
	}{
		"always refused":          {[]error{forgotten, full, full}, []error{ErrOverloaded}, 2},
		"refused, and then lost":  {[]error{forgotten, full, lost}, []error{ErrUnavailable}, 2},
		"lost, and then refused":  {[]error{forgotten, lost, full}, []error{ErrUnavailable}, 2},
		"lost, and then denied":   {[]error{forgotten, lost, denied}, []error{ErrUnavailable, ErrDenied}, 2},
		"lost, and then settled":  {[]error{forgotten, lost, settled}, []error{ErrNotFound}, 2},
		"lost, and forgotten":     {[]error{forgotten, lost, forgotten}, []error{ErrUnavailable}, 2},
		"lost with no position":   {[]error{lost, forgotten, nil}, nil, 2},
		"forgotten, but not lost": {[]error{forgotten, forgotten, nil}, nil, 3},
	} {
		t.Run(name, func(t *testing.T) {
			answers, ids := c.answers, map[string]bool{}
			w := &write{ids: new(writeIDs), send: func(ctx context.Context, _ *grpc.ClientConn) (trailer metadata.MD, err error) {
				headers, _ := metadata.FromOutgoingContext(ctx)
				ids[headers[wire.WriteIDHeader][0]] = true
				err, answers, trailer = answers[0], answers[1:], metadata.Pairs(wire.PositionTrailer, "7")
				if errors.Is(err, settled) {
					trailer.Set(wire.SettledTrailer, "true")
				}
				return trailer, err
			}}
			// As in persist, a call that runs out of time has the error of its last whole try.
			var err, earlier error
			for len(answers) > 0 {
				earlier, err = err, w.try(t.Context(), nil)
			}
			if err != nil && retryable(err) {
				err = tooLate(t.Context(), earlier)
			}
			err = w.explain(err)
			require.Equal(t, c.is == nil, err == nil)
			for _, kind := range []error{ErrOverloaded, ErrUnavailable, ErrDenied, ErrNotFound} {
				require.Equal(t, slices.Contains(c.is, kind), errors.Is(err, kind), "%v: %v", kind, err)
			}
			require.Len(t, ids, c.ids)
		})
	}
}
