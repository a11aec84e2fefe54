package stores

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

var tenantCount = flag.Int("tenants", 12, "how many tenants the example stores get")

func TestOneRuleGivesEveryTenantAnExactSize(t *testing.T) {
	t.Parallel()
	for _, example := range []string{"node", "raftstore"} {
		t.Run(example, func(t *testing.T) {
			t.Parallel()
			o := harness.PlaceOwners(t, harness.BuildExample(t, example), 1, localcluster.Config{Replicas: 1, Unpinned: true})
			o.StartNode(1)
			c := o.Now.Load()
			put := func(key string, bytes int) uint64 {
				o.Await("a write", func() bool {
					status, _ := o.Request(http.DefaultClient, http.MethodPut, 1, "/keys/"+key, strings.Repeat("v", bytes))
					return status == http.StatusOK
				})
				return uint64(len(key) + bytes)
			}
			want := map[string]uint64{}
			for i := range *tenantCount {
				tenant := fmt.Sprintf("t/%05d/", i)
				want[tenant] = put(tenant+"a", 100*min(i+1, 12)) + put(tenant+"b/c", 1)
			}
			stray := put("t/stray", 7)
			put("u", 5000)
			c.Typed("rule set tenants --prefix t/ --split-after / --max-bytes 1100")
			c.Typed("rule set small --prefix t/00002/ --max-bytes 100")
			c.Typed("rule set large --prefix t/00011/ --max-bytes 1MiB")
			harness.StartProgram(t, append([]string{harness.Binary}, c.Aimed("rebalance", "--apply", "--keep-running")...)...)
			areExact := func() bool {
				sizes, err := c.Client.Tenants(t.Context(), region.Range{})
				return err == nil && len(sizes.Tenants) == len(want) && sizes.Unassigned == stray &&
					!slices.ContainsFunc(sizes.Tenants, func(u placement.Usage) bool { return !u.Exact || u.Bytes != want[string(u.Range.Start)] })
			}
			o.Await("every tenant's size", areExact)
			require.Equal(t, `"t/00002/" "t/00010/"`, c.Column("start", "tenants", "--over-quota", "--to", "t/00012"))
			empty, err := c.Client.Size(t.Context(), keymap.Prefix([]byte("t/00003x/")))
			require.NoError(t, err)
			require.Zero(t, empty.Bytes)

			want["t/00003x/"] = put("t/00003x/first", 9)
			o.Await("a new tenant's size", areExact)
		})
	}
}
