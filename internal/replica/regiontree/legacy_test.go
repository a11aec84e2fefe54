package regiontree

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/replica/regionmodel"
)

// The digest is what commit 8bd4cbb gives. Its replicas and these apply one log side by side, and
// load each other's snapshots.
func TestTreeIsAsReleasedUntilItIsUpgraded(t *testing.T) {
	digest := sha256.New()
	for seed := range uint64(4) {
		world, tree := regionmodel.NewWorld(seed, 40), New()
		for i := range 2000 {
			message := world.Next()
			switch {
			case i%50 == 0:
				message = world.Settle()
			case i%7 == 0:
				message = world.Lie()
			case i%11 == 0 && i > 1900:
				message = world.Settle()
				message.Reports[0].Epoch.Version <<= 40
			}
			play(tree, message)
			message = regionmodel.Message{Reports: append(message.Reports[:0:0], message.Reports[0])}
			message.Reports[0].Bytes++
			play(tree, message)
			digest.Write(finish(tree.NewSnapshotter()))
		}
		tree.Free()
	}
	require.Equal(t, "4b5c1d737005666a87dbe638", fmt.Sprintf("%x", digest.Sum(nil)[:12]))
}
