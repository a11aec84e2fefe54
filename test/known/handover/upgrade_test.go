//go:build known

package cases

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// needOld builds the programs of 94ca7c1, unless $OLD_BINS has them.
var needOld = sync.OnceValue(func() error {
	if os.Getenv("OLD_BINS") != "" {
		return nil
	}
	dir := filepath.Join(os.Getenv("QUARRY_BINS"), "old")
	build := exec.Command("sh", "-ec", `mkdir -p "$1"; git -C ../../.. archive 94ca7c1 | tar -x -C "$1"; cd "$1"; env -u GOWORK go build -buildvcs=false -o bin/ ./cmd/quarry ./examples/node`, "sh", dir)
	if err := build.Run(); err != nil {
		return err
	}
	return os.Setenv("OLD_BINS", dir+"/bin")
})

func isNode(id string) func(string, []string) bool {
	return func(program string, args []string) bool {
		return program == "node" && args[slices.Index(args, "-id")+1] == id
	}
}

func oldTakerDies(t *testing.T, oldGiver bool) {
	must(t, needOld())
	k := newCluster(t, 1)
	k.old = func(program string, args []string) bool {
		return program == "node" && (oldGiver || isNode("2")(program, args))
	}
	k.startFeed()
	k.startNode(1, "-first").put("a", "old")
	k.startNode(2)
	for i := range 8 {
		k.nodes[1].put("z"+strconv.Itoa(i), strings.Repeat("x", 4<<20))
	}
	direct := &http.Client{Timeout: 5 * time.Second, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	for range 12 {
		begin := k.now()
		k.mustRun("order", "move", k.id("a"), "1", "2", "--no-wait")
		var wrote sync.WaitGroup
		var once sync.Once
		done := make(chan struct{})
		for i := range 20 {
			wrote.Go(func() {
				time.Sleep(time.Duration(i) * 5 * time.Millisecond)
				for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
					select {
					case <-done:
						return
					default:
					}
					request, _ := http.NewRequest(http.MethodPut, "http://"+k.nodes[2].http+"/keys/a", strings.NewReader("confirmed"))
					if response, err := direct.Do(request); err == nil {
						if response.Body.Close(); response.StatusCode == http.StatusOK {
							once.Do(func() { k.nodes[2].freeze(); close(done) })
						}
					}
				}
			})
		}
		<-done
		time.Sleep(300 * time.Millisecond)
		if k.at("a").Leader == 2 {
			k.nodes[2].thaw()
			wrote.Wait()
			k.eventually("the move ends", func() bool { orders, _ := k.Orders(k.ctx); return len(orders) == 0 })
			k.mustRun("order", "move", k.id("a"), "2", "1")
			k.nodes[1].put("a", "old")
			continue
		}
		k.nodes[2].kill()
		k.awaitDown(2)
		t.Log(k.mustRun("store", "remove", "2"))
		var body string
		k.eventually("the key is served", func() bool { status, got := k.nodes[1].get("a"); body = got; return status == http.StatusOK })
		feed := k.follow(k.ctx, client.SubscribeOptions{Range: keys("a", "b"), After: begin})
		err := feed.reaches(k.now(), patience)
		t.Logf("GET gives %q. The feed: %v", body, err)
		if err == nil && len(feed.changes["a"]) == 0 {
			t.Error("a feed resolved past a confirmed write, with no change and no error")
		}
		return
	}
	t.Skip("the map always heard of the taker first")
}

func TestTF4_AnOldTakersLostWritesExpireFeeds(t *testing.T) { oldTakerDies(t, false) }
func TestTF4_Control(t *testing.T)                          { oldTakerDies(t, true) }

func oldReplicas(t *testing.T, oldNodes bool) {
	must(t, needOld())
	k := newCluster(t, 1, func(k *cluster, _ *process) {
		k.old = func(program string, _ []string) bool { return program == "quarry" || oldNodes }
	})
	k.startNode(1, "-first").put("a", "confirmed")
	k.startNode(2)
	way := k.linkTo(2)
	way.losesParcels.Store(true)
	k.mustRun("order", "move", k.id("a"), "1", "2", "--no-wait")
	k.eventually("the region is on its way", func() bool { return way.lost.Load() > 0 })
	k.nodes[2].kill()
	k.awaitDown(2)
	k.mustRun("store", "remove", "2")
	k.eventually("the key is served again", func() bool { _, body := k.nodes[1].get("a"); return body == "confirmed" })
}

func TestTF5_ANewNodeOnOldReplicasTakesItsRegionBack(t *testing.T) { oldReplicas(t, false) }
func TestTF5_Control(t *testing.T)                                 { oldReplicas(t, true) }

// outdatedCopy is PL19 up to where the store that was given up has been told that it is outdated.
func outdatedCopy(t *testing.T, reset bool) {
	k := newCluster(t, 1)
	k.startNode(1, "-first").put("a", "old")
	k.startNode(2)
	backup := k.dir + "/backup"
	k.mustRun("backup", backup)
	k.nodes[1].kill()
	k.awaitDown(1)
	k.mustRun("store", "remove", "1", "--give-up-keys")
	planner := k.startPlanner("--peers", "1")
	k.eventually("the region is made anew", func() bool { return k.at("a").Leader == 2 })
	planner.kill()
	k.nodes[2].put("a", "new")
	k.restore(backup)
	k.nodes[2].start()
	k.eventually("store 2 leads", func() bool { return k.at("a").Leader == 2 })
	k.nodes[1].start()
	k.eventually("store 1 is told", func() bool { return strings.Contains(k.nodes[1].output(), "refuses a region") })
	for range 8 {
		if reset {
			_, _, err := k.ResetRange(k.ctx, region.Range{})
			must(t, err)
		}
		if within(1700*time.Millisecond, func() bool { _, body := k.nodes[1].get("a"); return body == "old" }) {
			status, _ := k.nodes[1].request(http.MethodPut, "b", "confirmed")
			time.Sleep(3 * time.Second)
			after, _ := k.nodes[2].get("b")
			t.Fatalf("the outdated copy is served beside the true one. A PUT there gave %d, and a later GET of it %d", status, after)
		}
	}
}

func TestTF6_AResetRevivesNoOutdatedCopy(t *testing.T) { outdatedCopy(t, true) }
func TestTF6_Control(t *testing.T)                     { outdatedCopy(t, false) }
