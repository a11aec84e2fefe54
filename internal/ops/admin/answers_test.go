package admin

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"quarry.example/quarry/api/quarryv1"
)

var library = protojson.MarshalOptions{EmitUnpopulated: true}

func TestEveryMessagesJSONIsTheLibrarys(t *testing.T) {
	random, kinds := rand.New(rand.NewPCG(1, 2)), 0
	for kind := range protoregistry.GlobalTypes.RangeMessages {
		if kind.Descriptor().ParentFile().Package() != apiPackage {
			continue
		}
		kinds++
		for range 30 {
			message := kind.New()
			fill(random, message, 4)
			want, err := library.Marshal(message.Interface())
			require.NoError(t, err)
			got, err := jsonFormat.Marshal(message.Interface())
			require.NoError(t, err)
			require.JSONEq(t, string(want), string(got), kind.Descriptor().FullName())
		}
	}
	require.Greater(t, kinds, 100)
}

// A watch sends removals among regions, and its position after both. Encoded messages that are joined join their lists.
func TestAnUndecodedAnswerIsMadeJSONInTheOrderOfItsFieldsAndLeavesNoGarbage(t *testing.T) {
	var encoded []byte
	for i := range uint64(500) {
		for _, part := range []*quarryv1.WatchResponse{{Regions: []*quarryv1.Region{{Id: i, Peers: []uint64{1, i}}}}, {Removed: []uint64{i}}} {
			encoded, _ = proto.MarshalOptions{}.MarshalAppend(encoded, part)
		}
	}
	const removed, position = 3 << 3, 1 << 3
	encoded = append(encoded, removed, 7, position, 9)
	decoded, undecoded, to := new(quarryv1.WatchResponse), new(quarryv1.WatchResponse), new(output)
	require.NoError(t, proto.Unmarshal(encoded, decoded))
	undecoded.ProtoReflect().SetUnknown(encoded)
	want, err := library.Marshal(decoded)
	require.NoError(t, err)

	var got []byte
	allocations := testing.AllocsPerRun(10, func() { got, err = jsonFormat.Marshal(map[string]any{"result": answer{undecoded, to}}) })
	require.NoError(t, err)
	require.Equal(t, `{"result":`+strings.ReplaceAll(string(want), " ", "")+"}", string(got))
	require.Less(t, allocations, 50.0)
}

func pick[T any](random *rand.Rand, from ...T) protoreflect.Value {
	return protoreflect.ValueOf(from[random.IntN(len(from))])
}

// fill sets some of a message's fields, mostly to awkward values.
func fill(random *rand.Rand, message protoreflect.Message, depth int) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		for n := random.IntN(3); n > 0 && depth > 0; n-- {
			switch {
			case field.IsMap():
				entries := message.Mutable(field).Map()
				entries.Set(vary(random, field.MapKey().Default(), 0).MapKey(), vary(random, entries.NewValue(), depth))
			case field.IsList():
				list := message.Mutable(field).List()
				list.Append(vary(random, list.NewElement(), depth))
			default:
				message.Set(field, vary(random, message.NewField(field), depth))
			}
		}
	}
}

func vary(random *rand.Rand, zero protoreflect.Value, depth int) protoreflect.Value {
	switch empty := zero.Interface().(type) {
	case protoreflect.Message:
		fill(random, empty, depth-1)
		return zero
	case bool:
		return pick(random, false, true)
	case int32:
		return pick[int32](random, 0, 7, math.MinInt32)
	case int64:
		return pick[int64](random, 0, 7, math.MinInt64)
	case uint32:
		return pick[uint32](random, 0, 7, math.MaxUint32)
	case uint64:
		return pick[uint64](random, 0, 7, math.MaxUint64)
	case float32:
		return pick(random, 0, 0.1, float32(math.Inf(1)))
	case float64:
		return pick(random, 0, 0.1, -1e-9, 1e300, math.NaN(), math.Inf(1), math.Inf(-1))
	case string:
		return pick(random, "", ",", "\"\\<é\n\x00\u2028")
	case []byte:
		return pick(random, []byte{}, []byte{0xff, 0xfe}, []byte("abc,"))
	case protoreflect.EnumNumber:
		return pick[protoreflect.EnumNumber](random, 0, 1, 999)
	default:
		panic(fmt.Sprintf("no values of %T", empty))
	}
}

// BenchmarkAnswer is behind what the budget charges for each byte of an answer over HTTP.
func BenchmarkAnswer(b *testing.B) {
	regions, stores := new(quarryv1.WatchResponse), new(quarryv1.WatchResponse)
	for i := range uint64(500) {
		key := bytes.Repeat([]byte{byte(i)}, 32)
		regions.Regions = append(regions.Regions, &quarryv1.Region{
			Id: i << 10, Range: &quarryv1.KeyRange{Start: key, End: key}, Epoch: &quarryv1.Epoch{Version: 9, ConfVer: 3},
			Leader: i, Term: 2, Peers: []uint64{i, i + 1, i + 2}, Bytes: i << 20, Keys: i << 10, HeardMillis: 1 << 41,
		})
		stores.Stores = append(stores.Stores, &quarryv1.Store{Id: i, Address: "store-123.example:7600", Labels: map[string]string{"zone": "west-1"}})
	}
	for name, response := range map[string]*quarryv1.WatchResponse{"regions": regions, "stores": stores} {
		encoded, err := proto.Marshal(response)
		require.NoError(b, err)
		decoded, undecoded, to := new(quarryv1.WatchResponse), new(quarryv1.WatchResponse), new(output)
		undecoded.ProtoReflect().SetUnknown(encoded)
		for way, encode := range map[string]func() ([]byte, error){
			"library": func() ([]byte, error) {
				require.NoError(b, proto.Unmarshal(encoded, decoded))
				return library.Marshal(decoded)
			},
			"own": func() ([]byte, error) { return jsonFormat.Marshal(answer{undecoded, to}) },
		} {
			b.Run(name+"/"+way, func(b *testing.B) {
				for b.Loop() {
					_, err := encode()
					require.NoError(b, err)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(encoded)), "ns/byte")
			})
		}
	}
}
