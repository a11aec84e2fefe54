package state

import (
	"reflect"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// field looks inside a table, to check a bound on its memory that no answer shows.
func field(table any, path ...string) reflect.Value {
	value := reflect.ValueOf(table).Elem()
	for _, name := range path {
		value = value.FieldByName(name)
	}
	return value
}

func lengthOf(table any, name string) int { return field(table, name).Len() }

func (l *log) spanAt(key []byte) (found region.Span) {
	l.Map.Read(func(r *regionmap.Reader) {
		r.Lookup([]region.Query{{Key: key}}, func(span *region.Span) { found = span.CloneSpan() })
	})
	return found
}

func (l *log) orderOf(region uint64) uint64 {
	o, _ := l.orders.OfRegion(region)
	return o.GetId()
}

func sameEpoch(a, b *quarryv1.Region) bool { return proto.Equal(a.GetEpoch(), b.GetEpoch()) }
