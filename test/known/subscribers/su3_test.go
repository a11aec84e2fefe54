//go:build known

package cases

import (
	"context"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc/status"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

// refusedRequests sends 100 Subscribe calls at once on one gRPC connection, each with a label that is too long.
func refusedRequests(t *testing.T, labelBytes int) {
	const limitMiB = 512
	k := newCluster(t, 1)
	k.startStore(1, region.Range{})
	feed := k.startFeed("--memory", "512MiB")
	service, request := quarryv1.NewFeedServiceClient(k.dial(feed.address)), &quarryv1.SubscribeRequest{Label: strings.Repeat("x", labelBytes)}
	ctx, cancel := context.WithTimeout(k.ctx, 3*patience)
	defer cancel()
	var calls sync.WaitGroup
	var answers sync.Map
	for range 100 {
		calls.Go(func() {
			stream, err := service.Subscribe(ctx, request)
			if err == nil {
				_, err = stream.Recv()
			}
			answers.Store(status.Code(err), nil)
		})
	}
	calls.Wait()
	for code := range answers.Range {
		t.Log("answered with", code)
	}
	if peak := feed.peakMemory(); peak > limitMiB*11/10 {
		t.Errorf("one connection made a feed server with --memory %dMiB take %d MiB", limitMiB, peak)
	}
}

func TestSU3_LongRequestsStayWithinMemory(t *testing.T) { refusedRequests(t, 15<<20) }

// The labels are too long as before, but the requests are short.
func TestSU3_Control(t *testing.T) { refusedRequests(t, 1<<10) }
