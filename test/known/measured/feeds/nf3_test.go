//go:build known

package cases

import (
	"fmt"
	"testing"
)

func TestNF3_AMapWithLongBordersTakes64Parts(t *testing.T) { manyParts(t, 16384) }

// In the control the borders are shorter.
func TestNF3_Control(t *testing.T) { manyParts(t, 4096) }

func manyParts(t *testing.T, keyBytes int) {
	k := newCluster(t, 1)
	var edges []string
	for i := range 100 {
		edges = append(edges, pad(fmt.Sprintf("k%03d", i), keyBytes))
	}
	k.newWorld(2, edges...)
	eventually(t, "the map is whole", func() bool {
		size, _ := k.Size(k.ctx, keys("", ""))
		return size.Regions == 101
	})
	if output, err := k.run("subscription", "create", "all", "--parts", "64"); err != nil {
		t.Fatalf("%.300s", output)
	}
}
