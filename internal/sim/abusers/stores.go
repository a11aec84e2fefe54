package abusers

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/storehost"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	storesAtOnce = 4
	// wideLead is how far the version of an outdated report is ahead of the initial regions', and so
	// of every region but the last.
	wideLead = 1 << 24
	// firstCounter is the lowest number of its encoded length, and its bytes are like no other field's.
	firstCounter = 1 << 56
	// fillBytes is about the size of the messages that put a store's regions in the map.
	fillBytes = 1 << 20
)

// sickStore has regions of its own, past those of the workload's stores.
type sickStore struct {
	id, firstRegion uint64
	// version is that of the latest report of its regions' shapes.
	version uint64
	// evicted says that one wide region has replaced them, or some of them.
	evicted bool
	// messages are what it floods with, in turn, and counter is the last one that it gave them.
	messages []template
	counter  uint64
}

// template is an encoded message, with the places of its counters.
type template struct {
	encoded  []byte
	counters []int
}

func newTemplate(encoded []byte) template {
	t, mark := template{encoded: encoded}, binary.AppendUvarint(nil, firstCounter)
	for at := 0; ; at += len(mark) {
		found := bytes.Index(encoded[at:], mark)
		if found < 0 {
			return t
		}
		at += found
		t.counters = append(t.counters, at)
	}
}

func (t template) with(counter uint64) []byte {
	message := bytes.Clone(t.encoded)
	for _, at := range t.counters {
		binary.PutUvarint(message[at:], counter)
	}
	return message
}

// loadStore registers the store, and reports the regions that it starts with.
func (a *abuser) loadStore(ctx context.Context) (err error) {
	g := a.group
	s := &sickStore{id: uint64(g.Workload.Cluster.Stores + a.number), version: g.Keys.InitialVersion(), counter: firstCounter}
	a.store = s
	// It serves nothing, so feed servers are sent to a replica, which says so.
	registration := client.Store{ID: s.id, Address: g.leader.Load().Address, Labels: map[string]string{storehost.Label: "none"}}
	if err := g.Client.RegisterStore(ctx, registration); err != nil {
		return err
	}
	if s.firstRegion, err = g.Client.AllocateIDs(ctx, uint64(a.Items())+1); err != nil {
		return err
	}
	l, err := a.dial(ctx, a.Protocol)
	if err != nil {
		return err
	}
	defer l.close()
	defer a.received.Store(0)
	switch a.Kind {
	case workload.Outdated:
		return a.prepareOutdated(ctx, l)
	case workload.Flood:
		for size := range uint64(2) {
			reports := a.ownRegions(0, a.Items())
			for i := range reports {
				reports[i].Counter, reports[i].Bytes = firstCounter, reports[i].Bytes+size
			}
			s.messages = append(s.messages, newTemplate(a.encode(reports)))
		}
	}
	return a.fill(ctx, l)
}

// prepareOutdated makes reports of the whole keyspace that only its last region is newer than.
func (a *abuser) prepareOutdated(ctx context.Context, l link) error {
	s := a.store
	s.version += wideLead
	reports := make([]region.Report, a.Items())
	for i := range reports {
		reports[i] = a.report(i, region.Range{})
	}
	s.messages = []template{{encoded: a.encode(reports)}}
	last := a.report(a.Items(), region.Range{Start: append(a.group.Keys.End(), 0xff)})
	// If another store's has come first, this one is outdated, which does as well.
	_, err := a.save(ctx, l, []region.Report{last})
	return err
}

// key returns the start of one of the store's regions.
func (a *abuser) key(index int) []byte {
	key := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(a.group.Keys.End(), uint32(a.number)), uint32(index))
	return append(key, bytes.Repeat([]byte{'k'}, max(a.KeyBytes-len(key), 0))...)
}

func (a *abuser) report(index int, keys region.Range) region.Report {
	s := a.store
	return region.Report{Seen: 1, Region: region.Region{
		ID: s.firstRegion + uint64(index), Range: keys, Epoch: region.Epoch{Version: s.version, ConfVer: 1},
		Leader: s.id, Term: 1, Peers: []uint64{s.id},
	}}
}

func (a *abuser) ownRegions(low, high int) (reports []region.Report) {
	const regionBytes = 64 << 20
	for i := low; i < high; i++ {
		r := a.report(i, region.Range{Start: a.key(i), End: a.key(i + 1)})
		r.Bytes, r.Keys = regionBytes, uint64(i)
		reports = append(reports, r)
	}
	return reports
}

// encode makes one message of separate reports or, for a store that splits, of one split.
func (a *abuser) encode(reports []region.Report) []byte {
	var encoder wire.ReportEncoder
	var request quarryv1.ReportRequest
	for i := range reports {
		r, joined := &reports[i], i > 0 && a.Kind == workload.Split
		if a.Protocol != workload.ProtocolGRPC {
			encoder.Add(r, joined)
			continue
		}
		if !joined {
			request.Reports = append(request.Reports, new(quarryv1.Report))
		}
		last := request.GetReports()[len(request.GetReports())-1]
		last.Pieces = append(last.Pieces, &quarryv1.RegionReport{Region: wire.RegionToProto(&region.Span{Region: r.Region}), Counter: r.Counter, Seen: r.Seen})
	}
	return append(encoder.Buf, marshal(&request)...)
}

// allSaved decodes the answer to a message of so many reports.
func (a *abuser) allSaved(answer []byte, count int) bool {
	if a.Protocol != workload.ProtocolGRPC {
		_, exceptions, err := wire.DecodeVerdicts(answer, count)
		return err == nil && len(exceptions) == 0
	}
	var response quarryv1.ReportResponse
	return proto.Unmarshal(answer, &response) == nil && len(response.GetAnswers()) == count &&
		!slices.ContainsFunc(response.GetAnswers(), func(a *quarryv1.ReportAnswer) bool { return a.GetVerdict() != quarryv1.Verdict_VERDICT_SAVED })
}

// save sends one message until the leader has room for it, and says whether every report was saved.
func (a *abuser) save(ctx context.Context, l link, reports []region.Report) (saved bool, err error) {
	for message := a.encode(reports); ; a.refused.Add(1) {
		var refused error
		unsent := message
		err = l.report(ctx, 1, func() (next []byte) {
			next, unsent = unsent, nil
			return next
		}, func(answer []byte, err error) { saved, refused = err == nil && a.allSaved(answer, len(reports)), err })
		if err = cmp.Or(err, refused); err == nil || refusal.From(err).Reason != refusal.Overloaded || !sleep(ctx, redialPause) {
			return saved, err
		}
	}
}

// mustSave is save for reports that nothing in the map stands against.
func (a *abuser) mustSave(ctx context.Context, l link, reports []region.Report) error {
	saved, err := a.save(ctx, l, reports)
	if err == nil && !saved {
		err = fmt.Errorf("store %d's reports of its own keys, at version %d, were not all saved", a.store.id, a.store.version)
		a.group.fault(measure.WrongAnswers, "%v", err)
	}
	return err
}

// fill reports all the store's regions, one message at a time.
func (a *abuser) fill(ctx context.Context, l link) error {
	step := min(fillBytes/(2*len(a.key(0))), region.MaxBatch)
	if a.Kind == workload.Split {
		step = a.Items()
	}
	for low := 0; low < a.Items(); low += step {
		if err := a.mustSave(ctx, l, a.ownRegions(low, min(low+step, a.Items()))); err != nil {
			return err
		}
	}
	return nil
}

// flood sends the store's messages without waiting, and counts the reports that are answered.
func (a *abuser) flood(ctx context.Context, l link, _ *rand.Rand) error {
	s := a.store
	sent := false
	return l.report(ctx, a.Calls(), func() []byte {
		if sent {
			a.pause(ctx)
		}
		sent = true
		s.counter++
		return s.messages[s.counter%uint64(len(s.messages))].with(s.counter)
	}, func(answer []byte, err error) {
		if err != nil {
			a.refused.Add(1)
			return
		}
		// Only the first answer is decoded: that costs as much as the replica's encoding it.
		first := a.done.Add(uint64(a.Items())) == uint64(a.Items())
		if first && a.allSaved(answer, a.Items()) != (a.Kind == workload.Flood) {
			a.group.fault(measure.WrongAnswers, "store %d got the wrong verdicts on its first %s message", s.id, a.Kind)
		}
	})
}

// evict replaces all the store's regions with one, after it has put them back if need be.
func (a *abuser) evict(ctx context.Context, l link, _ *rand.Rand) error {
	s := a.store
	if s.evicted {
		s.version++
		if err := a.fill(ctx, l); err != nil {
			return err
		}
	}
	s.version++
	s.evicted = true
	err := a.mustSave(ctx, l, []region.Report{a.report(a.Items(), region.Range{Start: a.key(0), End: a.key(a.Items())})})
	if err == nil {
		a.done.Add(uint64(a.Items()))
	}
	return err
}
