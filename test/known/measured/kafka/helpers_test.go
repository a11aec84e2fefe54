//go:build known

package cases

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

func (k *cluster) load(writers int, pause time.Duration) (stop func()) {
	var stopped atomic.Bool
	var all sync.WaitGroup
	for i := range writers {
		all.Go(func() {
			for n := 0; !stopped.Load(); n++ {
				time.Sleep(pause)
				k.send(change{key: fmt.Sprintf("%c%d-%d", "az"[n%2], i, n%29), value: fmt.Sprint(n), deleted: false})
			}
		})
	}
	stop = func() { stopped.Store(true); all.Wait() }
	k.t.Cleanup(stop)
	return stop
}
func (k *cluster) lacks(to destination, after uint64) (missing []change) {
	complete, all := to.complete(), map[change]bool{}
	for _, stream := range to.streams() {
		taken, _ := read(stream)
		for c := range taken {
			all[c] = true
		}
	}
	for _, c := range k.history() {
		if c.ts > after && c.ts <= complete && !all[c] {
			missing = append(missing, c)
		}
	}
	return missing
}
