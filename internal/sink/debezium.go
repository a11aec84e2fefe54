package sink

import (
	"bytes"
	"encoding/json"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
)

// Format is how changes are written. The zero Format is Quarry's own: a Line, or in Kafka the raw key and value.
type Format struct {
	// Debezium has each be an event in Debezium's envelope, of a table with the columns key and value. It needs previous values.
	Debezium bool
	// Subscription and Release are for each event's source.
	Subscription, Release string
}

type event struct {
	Before *eventRow   `json:"before"`
	After  *eventRow   `json:"after"`
	Source eventSource `json:"source"`
	Op     string      `json:"op"`
	// Millis is when the event was made, and its source's when the change was.
	Millis int64 `json:"ts_ms"`
}

type eventRow struct {
	Key   string `json:"key"`
	Value string `json:"value"`
}

type eventSource struct {
	Version   string           `json:"version"`
	Connector string           `json:"connector"`
	Name      string           `json:"name"`
	Millis    int64            `json:"ts_ms"`
	Snapshot  string           `json:"snapshot"`
	Database  string           `json:"db"`
	Table     string           `json:"table"`
	Timestamp region.Timestamp `json:"commit_timestamp,string"`
	// Hex names the rows, of before and after, whose value is no text, since text may look like hex too.
	Hex string `json:"hex"`
}

func (f Format) event(c region.Change) *event {
	key := keytext.Format(c.Key)
	e := &event{Op: "c", Millis: time.Now().UnixMilli(), Source: eventSource{
		Version: f.Release, Connector: "quarry", Name: f.Subscription, Millis: c.Timestamp.Time().UnixMilli(),
		Snapshot: strconv.FormatBool(c.Before.Contents), Database: "quarry", Table: f.Subscription, Timestamp: c.Timestamp,
	}}
	var inHex []string
	row := func(name string, value []byte) *eventRow {
		// Most databases' text has no room for a NUL.
		if utf8.Valid(value) && bytes.IndexByte(value, 0) < 0 {
			return &eventRow{key, string(value)}
		}
		inHex = append(inHex, name)
		return &eventRow{key, keytext.Format(value)}
	}
	if c.Before.Existed {
		e.Op, e.Before = "u", row("before", c.Before.Value)
	} else if c.Before.Contents {
		e.Op = "r"
	}
	if c.Deleted {
		e.Op = "d"
	} else {
		e.After = row("after", c.Value)
	}
	e.Source.Hex = strings.Join(inHex, ",")
	return e
}

// omits says that a change has no event. Readers that keep totals would take a row away for the delete of a key that had none.
func (f Format) omits(c region.Change) bool { return f.Debezium && c.Deleted && !c.Before.Existed }

// schema describes a record to Kafka Connect's JSON converter, which by default takes none without.
type schema struct {
	Type     string   `json:"type"`
	Fields   []schema `json:"fields,omitempty"`
	Optional bool     `json:"optional"`
	Name     string   `json:"name,omitempty"`
	Field    string   `json:"field,omitempty"`
}

func required(kind, field string) schema { return schema{Type: kind, Field: field} }

func rowSchema(field string) schema {
	return schema{Type: "struct", Name: "quarry.Value", Field: field, Optional: true, Fields: []schema{
		required("string", "key"), {Type: "string", Field: "value", Optional: true},
	}}
}

// Debezium's transformations know an event and its key by how their schemas' names end.
var (
	keyOpening   = opening(schema{Type: "struct", Name: "quarry.Key", Fields: []schema{required("string", "key")}})
	eventOpening = opening(schema{Type: "struct", Name: "quarry.Envelope", Fields: []schema{
		rowSchema("before"), rowSchema("after"),
		{Type: "struct", Name: "quarry.Source", Field: "source", Fields: []schema{
			required("string", "version"), required("string", "connector"), required("string", "name"), required("int64", "ts_ms"),
			required("string", "snapshot"), required("string", "db"), required("string", "table"), required("string", "commit_timestamp"),
			{Type: "string", Field: "hex", Optional: true},
		}},
		required("string", "op"), {Type: "int64", Field: "ts_ms", Optional: true},
	}})
)

func opening(of schema) string {
	encoded, _ := json.Marshal(of) // It has only text and flags.
	return `{"schema":` + string(encoded) + `,"payload":`
}

func withSchema(opening string, payload any) []byte {
	record := bytes.NewBufferString(opening)
	_ = NewEncoder(record).Encode(payload) // It has only text and numbers.
	// That ends in a newline.
	record.Bytes()[record.Len()-1] = '}'
	return record.Bytes()
}

func eventKey(text string) []byte { return withSchema(keyOpening, map[string]string{"key": text}) }

// recordKey returns a key as Kafka gets it. Readers know a row by that, and it chooses the partition, so its form can never change.
func (f Format) recordKey(key []byte) []byte {
	if f.Debezium {
		return eventKey(keytext.Format(key))
	}
	return key
}

// recordValues returns those of a change's records in Kafka. A delete ends with a null one, which lets compaction forget the key.
func (f Format) recordValues(c region.Change) (values [][]byte) {
	if f.Debezium {
		values = append(values, withSchema(eventOpening, f.event(c)))
	} else if !c.Deleted {
		values = append(values, c.Value)
	}
	if c.Deleted {
		values = append(values, nil)
	}
	return values
}

// marker returns the key and value of one in Kafka. Debezium's readers would take any other record for a row, or fail at it. So
// theirs is a null one, of a key that no change has: text that begins with 0x is written as hex.
func (f Format) marker(subscription string, digits []byte) (key, value []byte) {
	if f.Debezium {
		return eventKey("0x" + resolvedHeader + " " + subscription), nil
	}
	return []byte(resolvedKey + subscription), digits
}
