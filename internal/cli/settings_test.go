package cli

import (
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// parsed returns what each flag was set to. A missing argument or a command's own check comes after that, and is in err.
func parsed(parser *kong.Kong, command string, args ...string) (values map[string]any, said string, err error) {
	var stderr strings.Builder
	parser.Stderr = &stderr
	_, err = parser.Parse(append(strings.Fields(command), args...))
	values = map[string]any{}
	for _, leaf := range parser.Model.Leaves(false) {
		if leaf.Path() == command {
			for _, flag := range slices.Concat(leaf.AllFlags(false)...) {
				values[flag.Name] = flag.Target.Interface()
				// A parser is slow to build, so it is left ready for the next command line.
				flag.Set = false
				if taken, ok := flag.Mapper.(*setting); ok {
					flag.Mapper = taken.mapper
				}
			}
		}
	}
	return values, stderr.String(), err
}

func everyFlag(t *testing.T, visit func(command string, flag *kong.Flag)) {
	app := newParser(t.Context(), new(commands), io.Discard, io.Discard, func(int) {}).Model
	for _, flag := range app.Flags {
		if flag.Name != "help" && flag.Name != "config" {
			visit("version", flag)
		}
	}
	for _, leaf := range app.Leaves(false) {
		for _, flag := range leaf.Flags {
			visit(leaf.Path(), flag)
		}
	}
}

// sampleValues returns one value that the flag takes, or two if it may be repeated.
func sampleValues(t *testing.T, flag *kong.Flag) (values []string) {
	for _, value := range []string{"true", "3", "4", "3=a:1", "4=b:1", "7s", "3GiB", "2026-01-31T12:00:00Z", "127.0.0.3", "warn"} {
		if flag.Parse(kong.Scan().PushTyped(value, kong.FlagValueToken), reflect.New(flag.Target.Type()).Elem()) == nil {
			values = append(values, value)
		}
	}
	require.NotEmpty(t, values, "no sample suits --%s", flag.Name)
	if takesSeveral(flag.Target.Type()) {
		return values[:2]
	}
	return values[len(values)-1:]
}

func TestEveryFlagIsSetAsIfTypedOrNotAtAll(t *testing.T) {
	parser := newParser(t.Context(), new(commands), io.Discard, io.Discard, func(int) {})
	untouched := map[string]map[string]any{}
	everyFlag(t, func(command string, flag *kong.Flag) {
		t.Run(command+" "+flag.Name, func(t *testing.T) {
			if untouched[command] == nil {
				untouched[command], _, _ = parsed(parser, command)
			}
			values := sampleValues(t, flag)
			check := func(values []string, args ...string) {
				got, said, err := parsed(parser, command, args...)
				want := untouched[command]
				switch {
				case mustBeTyped(flag):
				case slices.Contains(otherMeaning[flag.Name], command):
					require.Contains(t, said, "for another command")
				case slices.Contains(savedBy[flag.Name], command):
					require.ErrorContains(t, err, "give it on the command line")
				default:
					var typed []string
					for _, value := range values {
						typed = append(typed, "--"+flag.Name+"="+value)
					}
					want, _, _ = parsed(parser, command, typed...)
				}
				require.Equal(t, want[flag.Name], got[flag.Name])
			}
			written := fmt.Sprintf("%q", values[0])
			if len(values) > 1 {
				written = fmt.Sprintf("[%q, %q]", values[0], values[1])
			}
			check(values, "--config", writeConfig(t, flag.Name+" = "+written))
			t.Setenv("QUARRY_"+strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_")), values[0])
			check(values[:1])
		})
	})
}

// A flag that takes a name already in use fails here, until it is listed in sources.go or below.
func TestASettingMeansOneThing(t *testing.T) {
	sameInOtherWords := []string{
		"advertise", "coordinator", "data", "feed-servers", "limit", "listen", "prefix", "resolved-every", "secure", "silent", "store", "timeout",
	}
	first := map[string]string{}
	everyFlag(t, func(command string, flag *kong.Flag) {
		name := flag.Name
		if mustBeTyped(flag) || slices.Contains(otherMeaning[name], command) || slices.Contains(savedBy[name], command) || slices.Contains(sameInOtherWords, name) {
			return
		}
		if name == "to" && (&setting{value: "./changes"}).isForAnother(command, name) {
			name = "to, as a key"
		}
		if help, seen := first[name]; seen {
			assert.Equal(t, help, flag.Help, "%s --%s", command, flag.Name)
		}
		first[name] = flag.Help
	})
}
