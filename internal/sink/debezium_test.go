package sink_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
)

// connectSchema is what Kafka Connect's JSON converter takes beside a payload.
type connectSchema struct {
	Type, Name, Field string
	Optional          bool
	Fields            []connectSchema
}

func (s connectSchema) check(t *testing.T, value any) {
	switch value := value.(type) {
	case nil:
		require.True(t, s.Optional, s.Field)
	case string:
		require.Equal(t, "string", s.Type, s.Field)
	case float64:
		require.Equal(t, "int64", s.Type, s.Field)
	default:
		require.Equal(t, "struct", s.Type, s.Field)
		require.Len(t, value, len(s.Fields))
		for _, field := range s.Fields {
			require.Contains(t, value, field.Field)
			field.check(t, value.(map[string]any)[field.Field])
		}
	}
}

func convert(t *testing.T, encoded []byte, nameEnd string) map[string]any {
	var both struct {
		Schema  connectSchema
		Payload map[string]any
	}
	require.NoError(t, json.Unmarshal(encoded, &both))
	require.True(t, strings.HasSuffix(both.Schema.Name, nameEnd), both.Schema.Name)
	both.Schema.check(t, both.Payload)
	return both.Payload
}

func changesOfEachKind() []region.Change {
	key, old := []byte("k"), &region.Before{Value: []byte("old"), Existed: true}
	return []region.Change{
		{Key: []byte{0xff}, Value: []byte("<é>"), Timestamp: 1 << 18, Before: &region.Before{Contents: true}},
		{Key: key, Value: []byte("old"), Timestamp: 2 << 18, Before: &region.Before{}},
		{Key: key, Value: []byte{}, Timestamp: 3 << 18, Before: old},
		{Key: key, Deleted: true, Timestamp: 4 << 18, Before: &region.Before{Value: []byte{}, Existed: true}},
		{Key: key, Value: []byte("\xff"), Timestamp: 5 << 18, Before: &region.Before{}},
	}
}

func TestKafkaGetsDebeziumsEventsAndTombstones(t *testing.T) {
	b := startBrokers(t)
	open := func(format sink.Format) (sink.Destination, error) {
		to, _, err := sink.Config{URL: "kafka://" + b.ListenAddrs()[0] + "/changes", Subscription: "users", MaxBytes: 4000, Logger: slog.New(slog.DiscardHandler)}.Destination()
		require.NoError(t, err)
		t.Cleanup(to.Close)
		return to, to.Check(t.Context(), sink.Source{Format: format})
	}
	format := sink.Format{Debezium: true, Subscription: "users", Release: "v1"}
	to, err := open(format)
	require.NoError(t, err)
	require.NoError(t, to.Open(t.Context(), 1, func() error { return nil }))
	require.NoError(t, to.Write(t.Context(), changesOfEachKind()))
	require.NoError(t, to.Mark(t.Context(), 6<<18))
	var got []string
	for _, record := range b.records() {
		key := convert(t, record.Key, ".Key")["key"]
		if record.Value == nil {
			got = append(got, fmt.Sprint(key, " tombstone"))
			continue
		}
		event := convert(t, record.Value, ".Envelope")
		source := event["source"].(map[string]any)
		got = append(got, fmt.Sprintf("%v %v %v %v %v %v %v", key, event["op"], event["before"], event["after"], source["snapshot"], source["ts_ms"], source["commit_timestamp"]))
	}
	require.Equal(t, []string{
		"0xff r <nil> map[key:0xff value:<é>] true 1 262144",
		"k c <nil> map[key:k value:old] false 2 524288",
		"k u map[key:k value:old] map[key:k value:] false 3 786432",
		"k d map[key:k value:] <nil> false 4 1048576", "k tombstone",
		"k c <nil> map[key:k value:0xff] false 5 1310720",
		"0xquarry-resolved users tombstone",
	}, got)

	next, err := open(format)
	require.NoError(t, err)
	require.EqualValues(t, 6<<18, next.Marked())
	_, err = open(sink.Format{})
	require.ErrorContains(t, err, "another --format")
}

func TestKafkaGetsAPreviousValueInAHeader(t *testing.T) {
	b := startBrokers(t)
	to, err := b.open("changes", sink.Config{})
	require.NoError(t, err)
	require.NoError(t, to.Write(t.Context(), changesOfEachKind()))
	records := b.records()
	for i, before := range [][]byte{nil, nil, []byte("old"), {}, nil} {
		require.Contains(t, records[i].Headers, kgo.RecordHeader{Key: "quarry-before", Value: before})
	}
}
