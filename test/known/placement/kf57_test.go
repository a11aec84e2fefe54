//go:build known

package cases

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A sink is killed after its contents, and perhaps before its first marker. The topic then gets more partitions.
func partitionsAdded(t *testing.T, markersFirst int32) {
	k, put := fedCluster(t)
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "changes"))
	must(t, err)
	defer brokers.Close()
	var markers atomic.Int32
	var added atomic.Bool
	brokers.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		if added.Load() || !bytes.Contains(request.AppendTo(nil), []byte("quarry-resolved")) || markers.Add(1) <= markersFirst {
			return nil, nil, false
		}
		brokers.KeepControl()
		return nil, errors.New("cut off"), true
	})
	const keys = 10
	for i := range keys {
		put(fmt.Sprint(i))
	}
	k.mustRun("subscription", "create", "out", "--contents")
	sink := k.startSink("sink", "kafka://"+brokers.ListenAddrs()[0]+"/changes")
	eventually(t, "a marker is cut off", func() bool { return markers.Load() > markersFirst })
	sink.kill()
	reader, err := kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...))
	must(t, err)
	defer reader.Close()
	_, err = reader.Request(k.ctx, &kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "changes", Count: 4}}})
	must(t, err)
	for i := range keys {
		put(fmt.Sprint(i))
	}
	added.Store(true)
	sink.start()
	reader.AddConsumeTopics("changes")
	for changes := 0; changes < 2*keys; must(t, k.ctx.Err()) {
		for _, record := range reader.PollFetches(k.ctx).Records() {
			if record.Headers[0].Key != "quarry-timestamp" {
				continue
			} else if changes++; record.Partition != 0 {
				t.Fatalf("the key %s has moved to partition %d", record.Key, record.Partition)
			}
		}
	}
}

func TestKF57_KeysKeepTheirPartitionsBeforeTheFirstMarker(t *testing.T) { partitionsAdded(t, 0) }
func TestKF57_Control(t *testing.T)                                     { partitionsAdded(t, 1) }
