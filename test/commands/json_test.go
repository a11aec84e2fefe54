package commands

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// requireExact fails if a reader that takes JSON numbers for doubles could round any of them.
func requireExact(t *testing.T, printed string) {
	t.Helper()
	require.NotEmpty(t, printed)
	for tokens := json.NewDecoder(strings.NewReader(printed)); tokens.InputOffset() < int64(len(strings.TrimSpace(printed))); {
		token, err := tokens.Token()
		require.NoError(t, err)
		if number, ok := token.(float64); ok {
			require.Less(t, number, float64(1<<53), printed)
		}
	}
}

func TestJSONHasNoNumberThatADoubleRounds(t *testing.T) {
	t.Parallel()
	const large = 1<<60 + 1
	backup, dir := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	old := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	old.Quarry("backup", backup)
	old.Lose()
	requireExact(t, harness.Succeeds(t, "restore", backup, harness.Vouched(), "--json", "--data", harness.FirstReplica(dir)))
	c, _, _ := harness.StartFed(t, dir, large)
	c.StartNode(large + 1)
	c.Quarry("subscription", "create", "audit")
	for _, command := range []string{
		"locate k", "scan", "largest", "stores", "status", "size", "size --parts 1", "lag", "subscription list", "subscription retention",
		fmt.Sprint("rebalance --drain ", uint64(large)), "watch --contents --until 0s",
	} {
		requireExact(t, c.Quarry(append(strings.Fields(command), "--json")...))
	}
	require.Equal(t, fmt.Sprintf(`"%d"`, uint64(large)), c.Column("leader", "scan"))
}
