package tenants

import (
	"crypto/tls"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// route is one request to an HTTP port, beside those that are a method of the API.
type route struct {
	row
	// named says that it is for acme's subscription, which is absent to all who lack some of its keys.
	named bool
	// open says that it is for anyone, as a probe is.
	open bool
	ask  func(*tls.Config) (string, error)
}

// routes has the requests for each pattern, as the source spells that.
func (s *shared) routes(t *testing.T) map[string][]route {
	get := func(at *localcluster.Process, path string) func(*tls.Config) (string, error) {
		return func(config *tls.Config) (string, error) { return fetch(t, config, at.HTTPAddr, path, nil) }
	}
	replica, feed := s.Replicas[0], s.feeds[0]
	page := func(path, own string) []route { return []route{{row: row{own: own}, ask: get(replica, path)}} }
	// read goes as far as the last write, and returns the receipt too.
	read := func(config *tls.Config, name string) (keys string, receipt []byte, _ error) {
		c, err := consume(t, config, feed, name+"/changes")
		if err != nil {
			return "", nil, err
		}
		all, receipt := c.through(s.written)
		slices.Sort(all)
		return fmt.Sprint(all), receipt, nil
	}
	changes := func(name string) func(*tls.Config) (string, error) {
		return func(config *tls.Config) (string, error) {
			keys, _, err := read(config, name)
			return keys, err
		}
	}
	confirm := func(name string) func(*tls.Config) (string, error) {
		return func(config *tls.Config) (string, error) {
			_, receipt, err := read(s.TLS, name)
			require.NoError(t, err)
			return fetch(t, config, feed.HTTPAddr, "/v1/subscriptions/"+name+"/confirm", receipt)
		}
	}
	return map[string][]route{
		`"/"`: page("/", "<title>Quarry"), `"/overview"`: page("/overview", `"ownKeys"`), `"/metrics"`: page("/metrics", ""),
		`"/debug/pprof/"`: page("/debug/pprof/", ""), `"/debug/pprof/profile"`: page("/debug/pprof/profile", ""), `"/debug/pprof/trace"`: page("/debug/pprof/trace", ""),
		`"GET /livez"`:  {{row: row{own: "alive"}, open: true, ask: get(replica, "/livez")}},
		`"GET /readyz"`: {{row: row{own: "ready"}, open: true, ask: get(replica, "/readyz")}},
		`"GET /v1/subscriptions/{rest...}"`: {
			{row: row{own: "EARLY.*LATE"}, named: true, ask: changes("read")}, {row: row{absent: true}, ask: changes("theirs")},
		},
		`"POST /v1/subscriptions/{rest...}"`: {
			{row: row{own: "{}"}, named: true, ask: confirm("read")}, {row: row{absent: true}, ask: confirm("theirs")},
		},
		// These give everyone the same 404.
		`"/v1/subscriptions"`: nil, `"/v1/subscriptions/{name}/{rest...}"`: nil,
		// These are among the ways of their methods.
		"jsonPrefix": nil, `"POST /v1/reset-range"`: nil,
	}
}

// patterns returns the first argument of each call that adds a route.
func patterns(t *testing.T) (all []string) {
	files, err := filepath.Glob("../../internal/ops/admin/*.go")
	require.NoError(t, err)
	for _, file := range slices.DeleteFunc(files, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		source, err := os.ReadFile(file)
		require.NoError(t, err)
		for _, call := range regexp.MustCompile(`\.(?:handle|Handle|HandleFunc|HandlePath)\(\s*([^,]+),`).FindAllSubmatch(source, -1) {
			all = append(all, string(call[1]))
		}
	}
	return slices.DeleteFunc(all, func(argument string) bool { return argument == "pattern" })
}

func (s *shared) checkRoutes(t *testing.T, columns []column) {
	named := client.NamedSubscription{Name: "read", Range: acmeKeys, Owner: "inside", WithContents: true}
	require.NoError(t, harness.ErrorOf(s.Client.CreateSubscription(t.Context(), named)))
	routes := s.routes(t)
	require.ElementsMatch(t, patterns(t), slices.Collect(maps.Keys(routes)), "each HTTP route has a row")
	// Reading precedes confirming, after which the contents are not sent again.
	for _, pattern := range slices.Sorted(maps.Keys(routes)) {
		for i, r := range routes[pattern] {
			for _, c := range columns {
				expected := r.row
				expected.absent = r.absent || r.named && !c.covers
				c.shutOut = c.shutOut && !r.open
				answer, err := r.ask(c.TLS)
				require.NoError(t, c.check(expected, withKeysDecoded(answer), err), "%s %d of %s", pattern, i, c.name)
			}
		}
	}
}
