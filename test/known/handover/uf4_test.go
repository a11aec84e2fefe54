//go:build known

package cases

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// resetDuringAMove resets the map while a region is on its way from store 1 to store 2. Its third peer has been removed.
// The example node keeps no third peer, so the test plays the giver. If that names no copies, as no node of 94ca7c1
// does, nothing shows the taker whose region it is.
func resetDuringAMove(t *testing.T, giverAnswers bool) {
	k := newCluster(t, 1)
	taker := k.startNode(2)
	k.startNode(3).kill()

	id, err := k.AllocateIDs(k.ctx, 1)
	must(t, err)
	led := region.Region{ID: id, Epoch: region.Epoch{Version: 1, ConfVer: 3}, Leader: 1, Term: 1, Peers: []uint64{1, 2, 3}}
	leaving := led
	leaving.Leader, leaving.Term = 2, 2
	giver, config := k.connect(), client.StoreConfig{ID: 1}
	if giverAnswers {
		config.RollCall = func(context.Context, uint64) ([]region.Region, error) { return []region.Region{leaving}, nil }
	}
	must(t, giver.RegisterStore(k.ctx, client.Store{ID: 1, Address: k.freeAddress()}))
	go func() { _ = giver.RunStore(k.ctx, config) }()
	reporter := giver.NewReporter(client.ReporterConfig{})
	must(t, reporter.Announce([]region.Report{{Region: led}}, 0))
	k.eventually("the region is in the map", func() bool { return len(k.regions()) > 0 })
	reporter.Close()
	parcel, err := json.Marshal(map[string]any{
		"Record":  leaving,
		"History": []region.Change{{Key: []byte("a"), Value: []byte("confirmed"), Timestamp: k.now()}},
	})
	must(t, err)

	k.awaitDown(3)
	k.mustRun("store", "remove", "3", "--give-up-keys")
	k.mustRun("reset-range", "--all", "--yes")
	var answer []byte
	taken := within(patience, func() bool {
		response, err := web.Post("http://"+taker.http+"/stores/2", "application/json", bytes.NewReader(parcel))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		answer, _ = io.ReadAll(response.Body)
		return response.StatusCode == http.StatusOK
	})
	if !taken {
		t.Fatalf("the region is not taken within %v: %s", patience, answer)
	}
	k.eventually("the key is served again", func() bool { _, body := taker.get("a"); return body == "confirmed" })
}

func TestUF4_AMoveWithARemovedThirdPeerOutlastsAReset(t *testing.T) { resetDuringAMove(t, false) }
func TestUF4_Control(t *testing.T)                                  { resetDuringAMove(t, true) }
