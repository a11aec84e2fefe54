//go:build known

package cases

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// slowReaders has n Go subscribers, on links of the given rate, each read contents with one value of 8 MiB.
func slowReaders(t *testing.T, n, stores int, bytesPerSecond int64) (*cluster, *process, []*store) {
	k := newCluster(t)
	var all []*store
	for i := range stores {
		r := keys(fmt.Sprintf("%02d", i), fmt.Sprintf("%02d", i+1))
		all = append(all, k.startStore(uint64(i+1), r))
		all[i].put(fmt.Sprintf("%02dsmall", i), "v")
	}
	k.startStore(98, keys("", "00"))
	other := k.startStore(99, keys(fmt.Sprintf("%02d", stores), ""))
	other.put("zsmall", "v")
	other.commit(other.stamp(region.Change{Key: []byte("ymedium"), Value: noise[:100<<10]}))
	var rate atomic.Int64
	feed := slowFeed(k, &rate, "--memory", "512MiB")
	k.subscribe(client.SubscribeOptions{Range: keys("z", "")}).expect("set-up", other.put("z", "v"))
	rate.Store(bytesPerSecond)
	for i := range n {
		s := all[i%stores]
		s.commit(s.stamp(region.Change{Key: fmt.Appendf(nil, "%02da%03d", i%stores, i), Value: noise[:region.MaxValueBytes]}))
	}
	for i := range n {
		key := fmt.Sprintf("%02da%03d", i%stores, i)
		sub, err := k.connect().Subscribe(k.ctx, client.SubscribeOptions{Range: keys(key, key+"0"), Contents: true})
		must(t, err)
		go func() {
			defer sub.Close()
			for err := error(nil); err == nil; _, err = sub.Next() {
			}
		}()
	}
	return k, feed, all
}

// E22. 200 subscribers read long values from 10 stores, on links of 1 MB/s.
func TestCA5_ReadersOfLongValuesStayWithinMemory(t *testing.T) { peakOf(t, 200) }

// There are only 4.
func TestCA5_Control(t *testing.T) { peakOf(t, 4) }

func peakOf(t *testing.T, n int) {
	_, feed, _ := slowReaders(t, n, 10, 1<<20)
	time.Sleep(8 * time.Second)
	if t.Log(feed.peakMiB(), "MiB"); feed.peakMiB() > 512 {
		t.Errorf("with --memory 512MiB the server took %d MiB", feed.peakMiB())
	}
}
