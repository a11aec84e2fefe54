package main

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestTruthIsEachRegionsLastTurn(t *testing.T) {
	const regions, stores = 23, 4
	a := newAtlas(regions, stores)
	for store := range stores {
		last := map[int]region.Region{}
		for n := range 3 * a.owned(store) {
			var r region.Report
			a.turn(&r, store, n)
			if err := r.Validate(); err != nil {
				t.Fatal(err)
			}
			last[int(r.ID-1)] = r.Region
			for i, want := range last {
				got := a.after(i, n+1)
				if err := mismatch(&got, &want); err != nil {
					t.Fatalf("store %d after turn %d: %v", store, n, err)
				}
			}
		}
		if len(last) != a.owned(store) {
			t.Fatalf("store %d reported %d of its %d regions", store, len(last), a.owned(store))
		}
	}
}

func TestScanNoticesALostReport(t *testing.T) {
	ctx, cluster := t.Context(), replicatest.Start(t, 1)
	b := &bench{options: &options{Endpoints: cluster.Endpoints, Regions: 100, Stores: 3}, atlas: newAtlas(100, 3)}
	var err error
	if b.service, err = openQuarry(ctx, b.options, b.atlas); err != nil {
		t.Fatal(err)
	}
	if b.fleet, err = newFleet(ctx, b.service, b.atlas); err != nil {
		t.Fatal(err)
	}
	if _, err := b.load(ctx); err != nil {
		t.Fatal(err)
	}
	if _, err := b.verify(ctx); err != nil {
		t.Fatal(err)
	}
	b.fleet.turns[1]++
	if _, err := b.verify(ctx); err == nil {
		t.Fatal("a report that was never sent counts as saved")
	}
}

func TestStepsThatCannotRunAreRefusedBeforeTheLoad(t *testing.T) {
	for args, cause := range map[string]string{
		"etcd --steps steady,freeze":        "--pids",
		"etcd --pids 1 --steps kill,freeze": "last step",
		"quarry --steps watch":              "deliveries",
	} {
		_, err := kong.Must(new(options)).Parse(strings.Fields(args + " --endpoints 127.0.0.1:1"))
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want a refusal that names %q", args, err, cause)
		}
	}
}

func TestClimbBracketsTheHighestRateHeld(t *testing.T) {
	const holds, saturates = 700, 1500
	for _, start := range []float64{100, 700, 2000} {
		outcomes, err := climb(start, time.Second, func(rate float64) (outcome, error) {
			return outcome{offered: rate, answered: min(rate, saturates), p99: time.Duration(rate / (holds + 1) * float64(time.Second))}, nil
		})
		if best := highestHeld(outcomes, time.Second).offered; err != nil || best > holds || best < holds/1.2 {
			t.Errorf("from %v: held %v, %v", start, best, err)
		}
	}
}

func FuzzEtcdAnswers(f *testing.F) {
	var r region.Report
	newAtlas(6, 3).turn(&r, 0, 0)
	f.Add(encodeRecord(&r))
	f.Fuzz(func(t *testing.T, value []byte) {
		record := &mvccpb.KeyValue{Key: []byte("k"), ModRevision: 7, Value: value}
		_ = decodeRecord(new(region.Region), record) // It only must not panic.
		field(value, eventsField)

		response, err := proto.Marshal(&etcdserverpb.WatchResponse{WatchId: 1, Events: []*mvccpb.Event{{Kv: record}}})
		if err != nil {
			t.Fatal(err)
		}
		event, _ := field(response, eventsField)
		kv, _ := field(event, recordField)
		if got, _ := field(kv, valueField); !bytes.Equal(got, value) {
			t.Fatalf("skimmed %q from an event with %q", got, value)
		}
	})
}
