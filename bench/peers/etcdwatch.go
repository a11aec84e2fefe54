package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// deliveryLimit is the p99 under which a rate of deliveries counts as held.
	deliveryLimit = 250 * time.Millisecond
	valueBytes    = 100
	// Watched keys start with watchedFrom, which no region's key does.
	watchedFrom, watchedTo = "w", "x"

	// The fields that lead from a WatchResponse to each event's value.
	eventsField, recordField, valueField = 11, 2, 5
)

// audience is the watchers of every write. A value starts with its due time and a random mark.
type audience struct {
	meter
	// written is the sum of the marks written, and seen that of each watcher's deliveries.
	written atomic.Uint64
	seen    []atomic.Uint64
}

// watch searches for etcd's highest rate of deliveries.
func (b *bench) watch(ctx context.Context) (string, error) {
	e := b.service.(*etcd)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a := &audience{seen: make([]atomic.Uint64, b.Watchers)}
	for watcher := range b.Watchers {
		if err := a.join(ctx, e, watcher); err != nil {
			return "", err
		}
	}
	// The writer's answers must not queue behind events on a shared connection.
	writer, err := e.dial()
	if err != nil {
		return "", err
	}
	var results []string
	for _, batch := range b.WriteBatch {
		result, err := b.search(b.Writes*float64(b.Watchers*batch), deliveryLimit, func(rate float64) load {
			return a.writes(e, writer, batch, rate)
		})
		if err != nil {
			return "", err
		}
		results = append(results, fmt.Sprintf("%d a txn: %s", batch, result))
	}
	for watcher := range a.seen {
		if a.seen[watcher].Load() != a.written.Load() {
			return "", fmt.Errorf("wrong answer: watcher %d did not get each write once", watcher)
		}
	}
	return strings.Join(results, "\n  "), nil
}

// writes is the load of evenly spaced transactions that makes rate deliveries a second.
func (a *audience) writes(e *etcd, writer etcdConns, batch int, rate float64) load {
	deliveries := batch * len(a.seen)
	period := time.Duration(float64(deliveries) / rate * float64(time.Second))
	return load{meter: &a.meter, clients: 1, period: period, rate: rate, issue: func(client, count int, due time.Duration) {
		a.offer(client, deliveries-count) // The period is rounded, so count can be one short.
		puts, first := make([]*etcdserverpb.PutRequest, batch), rand.IntN(e.Regions)
		for i := range puts {
			value, mark := make([]byte, valueBytes), rand.Uint64()
			binary.LittleEndian.PutUint64(value, uint64(due))
			binary.LittleEndian.PutUint64(value[8:], mark)
			a.written.Add(mark)
			puts[i] = &etcdserverpb.PutRequest{Key: slices.Concat([]byte(watchedFrom), e.atlas.key((first + i) % e.Regions)[1:]), Value: value}
		}
		go func() { a.fail(e.commit(writer, puts)) }()
	}}
}

// join starts a watcher, and returns once etcd has accepted it.
func (a *audience) join(ctx context.Context, e *etcd, watcher int) error {
	conns, turn, err := e.connect()
	if err != nil {
		return err
	}
	stream, err := etcdserverpb.NewWatchClient(conns[turn%len(conns)]).Watch(ctx, grpc.ForceCodecV2(skimmer{encoding.GetCodecV2(proto.Name)}))
	if err != nil {
		return err
	}
	create := &etcdserverpb.WatchCreateRequest{Key: []byte(watchedFrom), RangeEnd: []byte(watchedTo)}
	if err := stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: create}}); err != nil {
		return err
	}
	if _, err := stream.Recv(); err != nil {
		return err
	}
	go func() {
		var receive any = skim(func(response []byte) { a.deliver(watcher, response) })
		for ctx.Err() == nil && a.err() == nil {
			a.fail(stream.RecvMsg(receive))
		}
	}()
	return nil
}

// deliver counts the events of one encoded WatchResponse.
func (a *audience) deliver(watcher int, response []byte) {
	var marks, due uint64
	run := 0
	for event, rest := field(response, eventsField); event != nil; event, rest = field(rest, eventsField) {
		record, _ := field(event, recordField)
		value, _ := field(record, valueField)
		if len(value) != valueBytes {
			a.fail(fmt.Errorf("wrong answer: a value of %d bytes", len(value)))
			return
		}
		next := binary.LittleEndian.Uint64(value)
		if next != due && run > 0 {
			a.answer(watcher, run, time.Duration(due))
			run = 0
		}
		due, run, marks = next, run+1, marks+binary.LittleEndian.Uint64(value[8:])
	}
	a.seen[watcher].Add(marks)
	if run > 0 {
		a.answer(watcher, run, time.Duration(due))
	}
}

// field returns the first length-delimited field with this number and what follows it, or nil.
func field(message []byte, want protowire.Number) (value, rest []byte) {
	for len(message) > 0 {
		number, kind, tag := protowire.ConsumeTag(message)
		if tag < 0 {
			break
		}
		length := protowire.ConsumeFieldValue(number, kind, message[tag:])
		if length < 0 {
			break
		}
		if number == want && kind == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(message[tag:])
			return value, message[tag+length:]
		}
		message = message[tag+length:]
	}
	return nil, nil
}

// skim takes a message still encoded. Decoding every event would make the driver the limit.
type skim func(message []byte)

// skimmer is gRPC's codec, which can also receive into a skim.
type skimmer struct{ encoding.CodecV2 }

// Unmarshal lends data to a skim, or decodes it into any other message.
func (s skimmer) Unmarshal(data mem.BufferSlice, into any) error {
	take, ok := into.(skim)
	if !ok {
		return s.CodecV2.Unmarshal(data, into)
	}
	message := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer message.Free()
	take(message.ReadOnlyData())
	return nil
}
