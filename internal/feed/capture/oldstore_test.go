package capture

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
)

// ableRoutes lead to a store that owns nothing, and has some abilities.
type ableRoutes struct {
	Routes
	abilities storewire.Abilities
}

func (r ableRoutes) Scan(context.Context, uint64, []byte, storewire.Receive) ([]byte, error) {
	return storewire.AppendAnswer(nil, &storewire.Answer{Cursor: storewire.Cursor{Run: 1}, Covered: 1, Abilities: r.abilities}), nil
}

func TestNoAnswerIsTakenFromAStoreThatCanDisorderChanges(t *testing.T) {
	const seventh, eighth = storewire.CanPromise, storewire.CanPromise | storewire.CanSum
	for abilities, want := range map[storewire.Abilities]error{0: nil, seventh: storewire.ErrOldStore, eighth: nil} {
		_, err := ask(t.Context(), ableRoutes{abilities: abilities}, nil, 1, &storewire.Scan{Ranges: []storewire.Asked{{Purpose: storewire.Attach}}}, nil)
		require.ErrorIs(t, err, want)
	}
}
