package stores

import (
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// BenchmarkNodeWrite times writes of 100 bytes to examples/node over HTTP, beside three replicas. journal/ownership/marks.md has results.
//
//	go test ./test/stores -run '^$' -bench NodeWrite -benchtime 5s
func BenchmarkNodeWrite(b *testing.B) {
	binary, address := filepath.Join(b.TempDir(), "node"), harness.OwnLoopback()+":7701"
	require.NoError(b, exec.CommandContext(b.Context(), "go", "build", "-o", binary, "../../examples/node").Run())
	c, err := localcluster.Start(b.Context(), localcluster.Config{Dir: b.TempDir(), Unpinned: true, Binary: harness.Binary})
	require.NoError(b, err)
	b.Cleanup(c.Close)
	node := exec.CommandContext(b.Context(), binary, "-id=1", "-first", "-data", b.TempDir(), "-http", address, "-endpoints", strings.Join(c.Endpoints(), ","))
	require.NoError(b, node.Start())
	b.Cleanup(func() { _ = node.Wait() })

	web, value := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}, strings.Repeat("v", 100)
	put := func(key int) bool {
		request, _ := http.NewRequestWithContext(b.Context(), http.MethodPut, fmt.Sprint("http://", address, "/keys/", key), strings.NewReader(value))
		response, err := web.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		return err == nil && response.StatusCode == http.StatusOK
	}
	require.Eventually(b, func() bool { return put(0) }, harness.Patience, 10*time.Millisecond)
	for _, writers := range []int{1, 64} {
		b.Run(fmt.Sprint("writers=", writers), func(b *testing.B) {
			took := make([]time.Duration, b.N)
			var writing sync.WaitGroup
			for writer := range writers {
				writing.Go(func() {
					for i := writer; i < b.N; i += writers {
						began := time.Now()
						if !put(i % 4096) {
							b.Error("a write has failed")
						}
						took[i] = time.Since(began)
					}
				})
			}
			writing.Wait()
			slices.Sort(took)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "writes/s")
			b.ReportMetric(float64(took[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(took[b.N*99/100].Microseconds()), "p99-µs")
		})
	}
}
