//go:build thirdparty

// These tests need more than Go: curl, grpcurl, kcat, promtool, Chromium, and the npm packages of
// examples/typescript and test/browser. ".ci/run thirdparty" installs them and runs the tests.

package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

// storeCluster is a cluster whose one region belongs to examples/store.
type storeCluster struct {
	*cluster
	feeds []*localcluster.Process
	put   func(key, value string)
}

// startWithOutsideStore builds examples/store as a module of its own, outside this repository.
func startWithOutsideStore(t *testing.T, config localcluster.Config) *storeCluster {
	module := outsideModule(t, "../examples/store")
	output(t, command(t, module, "go", "build", "-o", "store"))

	c := &storeCluster{cluster: startCluster(t, config)}
	for range 2 {
		feed, err := c.StartFeed()
		require.NoError(t, err)
		c.feeds = append(c.feeds, feed)
	}
	store := command(t, module, "./store", "-id=1", "-endpoints", c.Replicas[0].Addr)
	if config.TLS {
		store.Args = append(store.Args, "-tls", c.holder(security.Store).dir)
	}
	store.Stderr = t.Output()
	input, err := store.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, store.Start())
	c.put = func(key, value string) { fmt.Fprintln(input, key, value) }
	return c
}

func (c *storeCluster) watch(tlsDir string) (until func(string) string) {
	until = follow(c.t, command(c.t, "", "quarry", "watch", "--tls="+tlsDir, "--endpoints", strings.Join(c.Endpoints(), ",")))
	until("resolved")
	return until
}

func TestThirdPartyStoreOnASecuredCluster(t *testing.T) {
	c := startWithOutsideStore(t, localcluster.Config{TLS: true})
	until := c.watch(c.holder(security.Subscriber).dir)
	for i, p := range c.Processes() {
		p.Stop()
		c.put(fmt.Sprint("key", i), p.Name)
		require.Contains(t, until(fmt.Sprint("key", i)), p.Name)
		require.NoError(t, p.Start())
		require.NoError(t, p.WaitListening(t.Context()))
		c.waitHealthy()
	}
	fails(t, "denied", "watch", "--tls", c.holder(security.Reader).dir, "--endpoints", c.Replicas[0].Addr)
}

func TestThirdPartyTools(t *testing.T) {
	c := startWithOutsideStore(t, localcluster.Config{})
	c.watch("")
	replica, feed := c.Replicas[0], c.feeds[0]
	tool := func(program string, args ...string) string { return output(t, command(t, "", program, args...)) }
	curl := func(args ...string) string {
		return tool("curl", append([]string{"-sS", "--noproxy", "*"}, args...)...)
	}
	const lookup = `{"queries": [{"key": "aGVsbG8="}]}`

	require.Contains(t, tool("grpcurl", "-plaintext", replica.Addr, "list"), "quarry.v1.MapService")
	require.Contains(t, tool("grpcurl", "-plaintext", "-d", lookup, replica.Addr, "quarry.v1.MapService/Lookup"), `"leader": "1"`)
	require.Contains(t, tool("grpcurl", "-plaintext", feed.Addr, "grpc.health.v1.Health/Check"), `"SERVING"`)

	require.Regexp(t, `"leader": ?"1"`, curl(replica.HTTPAddr+"/v1/lookup", "-d", lookup))
	require.Regexp(t, `"regions": ?"1"`, curl(replica.HTTPAddr+"/v1/size?range.start=YQ=="))
	require.Contains(t, curl(feed.HTTPAddr+"/v1/lag"), "holders")

	gateway, err := c.StartGateway()
	require.NoError(t, err)
	c.quarry("subscription", "create", "out")
	sink := ownLoopback() + ":7680"
	c.startSink(toFolder(t), "--http", sink)
	sinkMetrics(t, sink)
	var metrics string
	for _, address := range []string{c.leader().HTTPAddr, feed.HTTPAddr, gateway.HTTPAddr, sink} {
		scraped := curl("--fail", address+"/metrics")
		check := command(t, "", "promtool", "check", "metrics")
		check.Stdin = strings.NewReader(scraped)
		output(t, check)
		metrics += scraped
	}
	tool("promtool", "check", "config", "--syntax-only", "../deploy/prometheus.yml")
	tool("promtool", "check", "rules", "../deploy/alerts.yml")
	tool("promtool", "test", "rules", "testdata/alerts_test.yml")
	rules, err := os.ReadFile("../deploy/alerts.yml")
	require.NoError(t, err)
	panels, err := os.ReadFile("../deploy/grafana.json")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`quarry_\w+({le="[\d.]+"})?`).FindAllString(string(rules)+string(panels), -1) {
		// Only a server with TLS has a certificate.
		if !strings.HasPrefix(name, "quarry_certificate_") {
			require.Regexp(t, "\n"+regexp.QuoteMeta(name)+"[ {]", metrics, "an alert rule or a panel names a metric that no server has")
		}
	}

	require.Contains(t, tool("node", typescript+"router.js", replica.Addr, "hello"), "on store 1 at 127.0.0.1:")
	until := follow(t, command(t, "", "node", typescript+"subscriber.js", replica.Addr))
	until("resolved")
	for _, feed := range c.feeds {
		feed.Kill()
		c.put("without", feed.Name)
		until(`"value":"` + feed.Name + `"`)
		require.NoError(t, feed.Start())
	}
}

func TestThirdPartyInstallRunsOutsideTheCheckout(t *testing.T) {
	root, err := filepath.Abs("..")
	require.NoError(t, err)
	clone, bin := t.TempDir(), t.TempDir()
	output(t, command(t, "", "git", "clone", "--quiet", "file://"+root, clone))
	// This may compile everything afresh, which patience does not allow for.
	install := exec.CommandContext(t.Context(), "go", "install", "-C", clone, "-trimpath", "./cmd/quarry")
	install.Env = append(os.Environ(), "GOBIN="+bin)
	output(t, install)
	require.NoError(t, os.RemoveAll(clone))

	d := startUp(t, filepath.Join(bin, "quarry"), "--demo")
	d.until("heartbeats")
	_, page := get(t, nil, d.Dashboard)
	require.Contains(t, page, "<title>Quarry</title>")
}
