//go:build known

package cases

import (
	"testing"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// A store is upgraded before the gateway has left v0.5.0.
func TestKF60_AnOldGatewayPassesOnAReportOfALearner(t *testing.T) { reportLearner(t, "fifth/quarry") }

func TestKF60_Control(t *testing.T) { reportLearner(t, "quarry") }

func reportLearner(t *testing.T, binary string) {
	must(t, buildFifth())
	k := newCluster(t, 1)
	gateway, admin := k.server("gateway", "gateway", "gateway"), k.connect()
	gateway.binary = binary
	gateway.start()
	eventually(t, "the gateway is listed", func() bool {
		status, _ := admin.Status(k.ctx, k.endpoints()[0])
		return len(status.GetGateways()) == 1
	})
	c := k.connect()
	for id := range uint64(2) {
		must(t, c.RegisterStore(k.ctx, client.Store{ID: id + 1, Address: k.newAddress()}))
	}
	answer := make(chan error, 1)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { answer <- answers[0].Err }})
	defer reporter.Close()
	report := region.Report{Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1}, Roles: &region.Roles{Learners: []uint64{2}}}}
	for report.Counter = 1; report.Counter <= 200; report.Counter++ {
		must(t, reporter.Heartbeat(&report, 0))
		reporter.Flush()
		select {
		case err := <-answer:
			must(t, err)
		case <-k.ctx.Done():
			t.Fatal("a report got no answer")
		}
	}
}
