//go:build known

package cases

import (
	"strings"
	"testing"
	"time"
)

func TestJL3_FeedsComeBackAfterARestart(t *testing.T) {
	crowdedRestart(t, setting("SUBSCRIBERS", 1300))
}

func TestJL3_Control(t *testing.T) { crowdedRestart(t, 600) }

// With 512 MiB a feed server has room for a million regions, and for 1,380 subscribers with a connection each.
func crowdedRestart(t *testing.T, subscribers int) {
	k := newCluster(t, 1)
	w := k.newWorld(shape{stores: 12, regions: 700_000, keyBytes: 32, feeds: true})
	for range setting("SERVERS", 1) {
		k.addFeedServer("--memory", "512MiB")
	}
	probes := w.probe(20)
	allCurrent := func() bool { return current(probes) == len(probes) }
	eventually(t, "the feeds start", allCurrent)
	time.Sleep(3 * time.Second)
	var crowd []*subscriber
	for i := range subscribers {
		crowd = append(crowd, w.subscribe(w.region(i*w.regions/subscribers).Range))
	}
	show := func(when string) {
		t.Helper()
		k.logf("%s: probes %s, and %d of %d others are current. The server has said %d times that it has no memory for regions",
			when, picture(probes), current(crowd), len(crowd), strings.Count(k.feeds[0].output(), "no memory for more regions"))
	}
	time.Sleep(10 * time.Second)
	if show("before"); !allCurrent() {
		t.Fatal("the probes are behind before any restart")
	}

	for _, server := range k.feeds {
		server.stop()
		server.start()
		time.Sleep(10 * time.Second)
	}
	// A server that has no room may refuse anyone. But those that it has accepted must get their changes.
	var accepted, served int
	back := within(patience, func() bool {
		accepted, served = k.accepted(), current(probes)+current(crowd)
		return served > 0 && served >= accepted
	})
	if show("after the restart"); back {
		return
	}
	t.Errorf("40 s after the restart, %d subscribers are accepted, and the feeds of %d of them stand still", accepted, accepted-served)
	for _, s := range crowd[:len(crowd)/2] {
		s.stop()
	}
	within(patience, allCurrent)
	show("once half of the others have left")
}

// accepted counts the subscribers of all feed servers.
func (k *cluster) accepted() (count int) {
	for _, server := range k.feeds {
		count += int(server.feedStatus().GetSubscribers())
	}
	return count
}
