//go:build known

package cases

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
)

// durable is one fake broker with a folder, and the topic "changes".
type durable struct {
	*kfake.Cluster
	k             *cluster
	address, data string
	partitions    int
	strict        bool // The reader has read_committed.
}

func (k *cluster) durable(partitions int) *durable {
	d := &durable{k: k, address: k.freeAddress(), partitions: partitions}
	d.data = filepath.Join(k.dir, fmt.Sprint("kafka", k.count))
	d.start()
	k.t.Cleanup(func() { d.Close() })
	return d
}

func (d *durable) start() {
	var err error
	d.Cluster, err = kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(int32(d.partitions), "changes"), kfake.DataDir(d.data), kfake.SyncWrites(),
		kfake.ListenFn(func(string, string) (net.Listener, error) { return net.Listen("tcp", d.address) }))
	must(d.k.t, err)
}

// keep copies one partition's log. Its result restarts the broker with that log, as after a power cut or an unclean election.
func (d *durable) keep(partition int) (putBack func()) {
	dir := filepath.Join(d.data, "partitions", fmt.Sprint("changes-", partition))
	must(d.k.t, exec.Command("cp", "-r", dir, d.data+"-kept").Run())
	return func() {
		d.Close()
		must(d.k.t, os.RemoveAll(dir))
		must(d.k.t, os.Rename(d.data+"-kept", dir))
		d.start()
	}
}

// destination reads what the topic now has, from its beginning.
func (d *durable) destination() destination {
	return destination{"kafka://" + d.address + "/changes", func() [][]line {
		all, ends := make([][]line, d.partitions), map[int32]int64{}
		for p := range int32(d.partitions) {
			if info := d.PartitionInfo("changes", p); info.LastStableOffset > info.LogStartOffset {
				ends[p] = info.LastStableOffset
			}
		}
		reader, err := kgo.NewClient(kgo.SeedBrokers(d.address), kgo.ConsumeTopics("changes"), kgo.KeepControlRecords(),
			kgo.FetchIsolationLevel(map[bool]kgo.IsolationLevel{true: kgo.ReadCommitted(), false: kgo.ReadUncommitted()}[d.strict]))
		must(d.k.t, err)
		defer reader.Close()
		ctx, cancel := context.WithTimeout(d.k.ctx, 10*time.Second)
		defer cancel()
		for len(ends) > 0 {
			must(d.k.t, ctx.Err())
			for _, r := range reader.PollFetches(ctx).Records() {
				if r.Offset+1 >= ends[r.Partition] {
					delete(ends, r.Partition)
				}
				if !r.Attrs.IsControl() {
					all[r.Partition] = append(all[r.Partition], parseRecord(r)...)
				}
			}
		}
		return all
	}}
}

func partitionOf(key string, partitions int) int {
	return kgo.StickyKeyPartitioner(nil).ForTopic("").Partition(&kgo.Record{Key: []byte(key)}, partitions)
}

func keyIn(partition, partitions int, prefix string) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint(prefix, i); partitionOf(key, partitions) == partition {
			return key
		}
	}
}
