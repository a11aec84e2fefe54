package replica

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
)

func TestNoCallOfAStoreEscapesTheCheckOfItsName(t *testing.T) {
	store, reader := security.Identity{Role: security.Store}, security.Identity{Role: security.Reader}
	var unchecked []string
	for _, op := range new(Server).listOperations() {
		checked := storesRequest(op.method) != nil && op.stream == nil && (op.frame == 0 || op.frame == wire.OpReportStore)
		if store.May(op.method) == nil && reader.May(op.method) != nil && !checked {
			unchecked = append(unchecked, path.Base(op.method))
		}
	}
	// Each report of a batch is screened for its leader, and the other two name no store.
	require.ElementsMatch(t, []string{"Report", "AllocateIds", "AllocateTimestamps"}, unchecked)
}
