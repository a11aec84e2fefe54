package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestARuleThatAnotherNeedsIsNotDropped(t *testing.T) {
	cluster := replicatest.Start(t, 1)
	t.Setenv("QUARRY_ENDPOINTS", cluster.Endpoints[0])
	for i, disk := range []string{"ssd", "hdd"} {
		store := client.Store{ID: uint64(i + 1), Address: fmt.Sprint("127.0.0.1:", i+1), Labels: map[string]string{"disk": disk}}
		require.NoError(t, cluster.Client().RegisterStore(t.Context(), store))
	}
	rule := func(want int, line string) string {
		code, output := run(t, strings.Fields("rule "+line)...)
		require.Equal(t, want, code, "%s: %s", line, output)
		return output
	}
	rule(0, "set outer --all --require disk=ssd")
	rule(0, "set middle --prefix a --require disk=ssd,hdd")
	rule(0, "set inner --prefix ab --peers 2")
	require.Contains(t, rule(exitFailure, "drop middle"), `"inner"`)
	require.Contains(t, rule(0, "list"), "middle")

	rule(0, "set inner --prefix ab --peers 3 --allow-unmet")
	rule(0, "drop middle")
	require.Contains(t, rule(exitFailure, "drop middle"), "no rule named")
	rule(0, "drop outer")
	rule(0, "drop inner")

	t.Log("Two rules that need only each other can go in either order.")
	for _, order := range [][]string{{"where", "leaders"}, {"leaders", "where"}} {
		rule(0, "set where --prefix a --require disk=hdd")
		rule(0, "set leaders --prefix a --leaders disk=hdd")
		rule(0, "set outer --all --require disk=ssd --leaders disk=ssd")
		for _, name := range append(order, "outer") {
			rule(0, "drop "+name)
		}
	}
}
