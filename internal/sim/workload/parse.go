package workload

import (
	"bytes"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
)

//go:embed workloads/*.json
var builtIn embed.FS

// BuiltIn returns the names of the workloads in the binary.
func BuiltIn() []string {
	entries, _ := builtIn.ReadDir("workloads") // The folder is embedded, so it is there.
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = strings.TrimSuffix(entry.Name(), ".json")
	}
	return names
}

// Open reads the built-in workload of that name, or else the file at that path.
func Open(nameOrPath string) (*Workload, error) {
	data, err := builtIn.ReadFile("workloads/" + nameOrPath + ".json")
	if err != nil {
		data, err = os.ReadFile(nameOrPath)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%q is neither a file nor a built-in workload (%s)", nameOrPath, strings.Join(BuiltIn(), ", "))
	}
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", nameOrPath, err)
	}
	return w, nil
}

// Parse reads a workload file's contents. An error names the field at fault.
func Parse(data []byte) (*Workload, error) {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	var whole json.RawMessage
	if err := json.Unmarshal(data, &whole); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(data[:syntax.Offset], []byte("\n")), err)
		}
		return nil, err
	}
	var given struct {
		Cluster map[string]any `json:"cluster"`
	}
	w := Default()
	w.Cluster.MoreHosts = json.Unmarshal(whole, &given) == nil && given.Cluster["store_hosts"] == nil
	if err := decodeObject(whole, w); err != nil {
		return nil, err
	}
	w.Cluster.StoreHosts = min(w.Cluster.StoreHosts, w.Cluster.Stores)
	return w, w.Validate()
}

// fieldError is an error in the field at a path such as load[2].batch.
type fieldError struct {
	path string
	err  error
}

func (e *fieldError) Error() string { return e.path + ": " + e.err.Error() }

// inField puts a field's name, or a list's index, in front of err's path.
func inField(name string, err error) error {
	inner, ok := errors.AsType[*fieldError](err)
	switch {
	case err == nil:
		return nil
	case !ok:
		return &fieldError{name, err}
	case inner.path[0] == '[':
		return &fieldError{name + inner.path, inner.err}
	default:
		return &fieldError{name + "." + inner.path, inner.err}
	}
}

// decodeObject fills the struct that target points to, one field at a time. The standard decoder
// would match names in any case, and would not say which entry of a list is wrong.
func decodeObject(data []byte, target any) error {
	var given map[string]json.RawMessage
	if json.Unmarshal(data, &given) != nil {
		return fmt.Errorf("want an object, not %.40s", data)
	}
	if name, twice := repeatedField(data); twice {
		return fmt.Errorf("the field %q is there twice", name)
	}
	object := reflect.ValueOf(target).Elem()
	known := map[string][]int{}
	for _, field := range reflect.VisibleFields(object.Type()) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
			known[name] = field.Index
		}
	}
	for _, name := range slices.Sorted(maps.Keys(given)) {
		index, ok := known[name]
		if !ok {
			return fmt.Errorf("unknown field %q (known: %s)", name, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
		}
		if err := decodeValue(given[name], object.FieldByIndex(index)); err != nil {
			return inField(name, err)
		}
	}
	return nil
}

// repeatedField finds a name that a well-formed object has twice. The standard decoder keeps the last.
func repeatedField(object []byte) (name json.Token, twice bool) {
	tokens, seen := json.NewDecoder(bytes.NewReader(object)), map[json.Token]bool{}
	_, _ = tokens.Token()
	for tokens.More() {
		name, _ = tokens.Token()
		if seen[name] {
			return name, true
		}
		seen[name] = true
		_ = tokens.Decode(new(json.RawMessage))
	}
	return nil, false
}

func decodeValue(data []byte, value reflect.Value) error {
	target := value.Addr().Interface()
	_, decodesItself := target.(json.Unmarshaler)
	switch {
	case string(data) == "null":
		return nil
	case value.Kind() == reflect.Slice:
		return decodeList(data, value)
	case value.Kind() == reflect.Struct && !decodesItself:
		return decodeObject(data, target)
	}
	err := json.Unmarshal(wholeIfPossible(data), target)
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		want := map[reflect.Kind]string{
			reflect.Int: "a whole number", reflect.Uint64: "a whole number that is not negative",
			reflect.Float64: "a number", reflect.String: "text in quotes", reflect.Bool: "true or false",
		}[mismatch.Type.Kind()]
		return fmt.Errorf("want %s, not %.40s", want, data)
	}
	return err
}

// wholeIfPossible respells a number such as 2e6 or 600.0, so that it can fill an integer.
func wholeIfPossible(data []byte) []byte {
	var number float64
	if bytes.ContainsAny(data, ".eE") && json.Unmarshal(data, &number) == nil && number == float64(int64(number)) {
		return fmt.Append(nil, int64(number))
	}
	return data
}

func decodeList(data []byte, list reflect.Value) error {
	var entries []json.RawMessage
	if json.Unmarshal(data, &entries) != nil {
		return fmt.Errorf("want a list, not %.40s", data)
	}
	list.Set(reflect.MakeSlice(list.Type(), len(entries), len(entries)))
	for i, data := range entries {
		entry := list.Index(i).Addr().Interface()
		switch entry := entry.(type) {
		case *Load:
			*entry = NewLoad("")
		case *Cohort:
			*entry = Cohort{Where: defaultWhere(), Count: 1, PerConnection: 1, Protocol: ProtocolFramed}
		case *Abuser:
			*entry = Abuser{Clients: 1, Protocol: ProtocolGRPC}
		case *Event:
			*entry = Event{Span: Everything, Fraction: 1}
		}
		if err := decodeObject(data, entry); err != nil {
			return inField(fmt.Sprintf("[%d]", i), err)
		}
	}
	return nil
}

// UnmarshalJSON reads [low, high].
func (s *Span) UnmarshalJSON(data []byte) error {
	var ends []float64
	if json.Unmarshal(data, &ends) != nil || len(ends) != 2 || ends[0] < 0 || ends[0] >= ends[1] || ends[1] > 1 {
		return fmt.Errorf("want [low, high] with 0 <= low < high <= 1, not %.40s", data)
	}
	*s = Span(ends)
	return nil
}
