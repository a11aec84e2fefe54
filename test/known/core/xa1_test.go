//go:build known

package cases

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

func TestXA1_AWatcherThatLacksOver64MiBGetsAPosition(t *testing.T) { outpacedWatcher(t, 5000) }
func TestXA1_Control(t *testing.T)                                 { outpacedWatcher(t, 1000) }

// outpacedWatcher changes two regions for each that a watcher takes, for four rounds. Each has 16 KB of keys.
func outpacedWatcher(t *testing.T, regions int) {
	const step = 100
	k := newCluster(t, 1)
	c, reports := k.connect(), make([]region.Report, regions)
	for i := range reports {
		reports[i] = report(uint64(1+i), fmt.Sprintf("%05d", i)+strings.Repeat("k", 8000), 1)
	}
	k.save(c, reports...)

	conn, err := grpc.NewClient(k.replicas[0].address,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithStaticStreamWindowSize(1<<16))
	require.NoError(t, err)
	defer conn.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*patience)
	defer cancel()
	watch, err := quarryv1.NewMapServiceClient(conn).Watch(ctx, new(quarryv1.WatchRequest))
	require.NoError(t, err)
	for taken, changed := 0, 0; taken < 4*regions; {
		response, err := watch.Recv()
		if require.NoError(t, err); response.GetPosition() > 0 {
			return
		}
		for taken += len(response.GetRegions()); changed < 2*taken; changed += step {
			some := reports[changed%regions:][:step]
			for i := range some {
				some[i].Term++
			}
			k.save(c, some...)
		}
	}
	t.Fatal("the watcher has taken every region four times, and has no position")
}
