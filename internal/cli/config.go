package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/BurntSushi/toml"
	"github.com/alecthomas/kong"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const envPrefix = "QUARRY"

// configFile is the path of a file of settings, given by flag or in the environment.
type configFile string

// BeforeReset keeps kong from reading a variable that is empty, or whose flag was typed.
func (f *globalFlags) BeforeReset(ctx *kong.Context) error {
	for _, flag := range ctx.Flags() {
		if sourceOf(ctx, flag.Name) != fromEnvironment {
			flag.Tag.Envs = nil
		}
	}
	return nil
}

// BeforeResolve checks the flags that were given, and lets the config file supply the others.
func (f *globalFlags) BeforeResolve(ctx *kong.Context) error {
	if err := refuseRepeats(ctx); err != nil {
		return err
	}
	for _, flag := range ctx.Flags() {
		if path, ok := ctx.FlagValue(flag).(configFile); ok && path != "" {
			file, err := readSettings(string(path), ctx.Model)
			if err != nil {
				return fmt.Errorf("config file %s: %w", path, err)
			}
			ctx.AddResolver(kong.ResolverFunc(file.resolve))
		}
	}
	return nil
}

// settings holds a config file's values by flag name. One file may serve several commands, so each
// takes the settings that it has flags for.
type settings struct {
	path   string
	values map[string]any
}

func readSettings(path string, app *kong.Application) (*settings, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var raw map[string]any
	if _, err := toml.NewDecoder(transform.NewReader(file, unicode.BOMOverride(transform.Nop))).Decode(&raw); err != nil {
		return nil, err
	}
	flags := allFlags(app)
	s := &settings{path: path, values: map[string]any{}}
	for _, written := range slices.Sorted(maps.Keys(raw)) {
		name := strings.ReplaceAll(strings.ToLower(written), "_", "-")
		if _, isTable := raw[written].(map[string]any); isTable {
			return nil, fmt.Errorf("%q is a section, and the file has none: write each setting as name = value", written)
		}
		if !slices.ContainsFunc(flags, func(flag *kong.Flag) bool { return flag.Name == name }) {
			return nil, fmt.Errorf("unknown setting %q: settings are named as the flags are", written)
		}
		if !slices.ContainsFunc(flags, func(flag *kong.Flag) bool { return flag.Name == name && !mustBeTyped(flag) }) {
			return nil, fmt.Errorf("--%s can destroy something, so it can be given only on the command line", name)
		}
		if _, twice := s.values[name]; twice {
			return nil, fmt.Errorf("the setting %q is there twice", name)
		}
		if name == "config" || name == "help" {
			return nil, fmt.Errorf("%q is a flag that has no meaning in a config file", written)
		}
		s.values[name] = raw[written]
	}
	return s, nil
}

// asTyped returns a value as it would be typed after a flag of the given type.
func asTyped(value any, target reflect.Type) (string, error) {
	if target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	isText := target.Kind() == reflect.String || target == reflect.TypeFor[Key]()
	switch value := value.(type) {
	case string:
		return value, nil
	case []any:
		return listAsTyped(value, target)
	case map[string]any, []map[string]any:
		return "", errors.New("the value is a table, and no setting takes one")
	}
	// TOML has dropped the spelling by now: 0x61, 97 and 9_7 are all one number.
	if isText {
		return "", errors.New("the value is text, so it must be in quotes")
	}
	switch value := value.(type) {
	case time.Time:
		return value.Format(time.RFC3339Nano), nil
	case float64:
		return strconv.FormatFloat(value, 'f', -1, 64), nil
	default:
		return fmt.Sprint(value), nil
	}
}

func listAsTyped(items []any, target reflect.Type) (_ string, err error) {
	if !takesSeveral(target) {
		return "", errors.New("the setting takes one value, not a list")
	}
	words := make([]string, len(items))
	for i := 0; i < len(items) && err == nil; i++ {
		words[i], err = asTyped(items[i], target.Elem())
	}
	return kong.JoinEscaped(words, ','), err
}

func (s *settings) resolve(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	written, inFile := s.values[flag.Name]
	// A flag that has no variable must be typed.
	if !inFile || mustBeTyped(flag) || len(flag.Envs) == 0 || inEnvironment(flag) {
		return nil, nil
	}
	value, err := asTyped(written, flag.Target.Type())
	if err == nil {
		// Trying the value here lets a mistake name the file, which kong's own message would not.
		trial := reflect.New(flag.Target.Type()).Elem()
		err = flag.Mapper.Decode(&kong.DecodeContext{Value: flag.Value, Scan: kong.Scan().PushTyped(value, kong.FlagValueToken)}, trial)
	}
	if err != nil {
		return nil, fmt.Errorf("set in %s: %w", s.path, err)
	}
	return value, nil
}

func inEnvironment(flag *kong.Flag) bool {
	return slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" })
}

// source is where a setting comes from. A higher one wins.
type source int

const (
	unset source = iota
	fromFile
	fromEnvironment
	fromCommandLine
)

func sourceOf(ctx *kong.Context, name string) (found source) {
	for _, flag := range ctx.Flags() {
		if flag.Name == name && inEnvironment(flag) {
			found = fromEnvironment
		}
	}
	for _, step := range ctx.Path {
		switch {
		case step.Flag == nil || step.Flag.Name != name:
		case step.Resolved:
			found = max(found, fromFile)
		default:
			return fromCommandLine
		}
	}
	return found
}

// mustBeTyped is true of a flag that neither the environment nor a file may set, because it can destroy something.
func mustBeTyped(flag *kong.Flag) bool { return flag.Tag.Get("env") == "-" }

func allFlags(app *kong.Application) []*kong.Flag {
	var flags []*kong.Flag
	_ = kong.Visit(app, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok {
			flags = append(flags, flag)
		}
		return next(nil)
	})
	return flags
}

// warnOfUnknownVariables points out a misspelt variable. It cannot refuse one, because Kubernetes
// sets variables of its own, such as QUARRY_SERVICE_HOST, for a service named quarry.
func warnOfUnknownVariables(app *kong.Application, stderr io.Writer) {
	flags := allFlags(app)
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		if strings.HasPrefix(name, envPrefix+"_") && !slices.ContainsFunc(flags, func(flag *kong.Flag) bool { return slices.Contains(flag.Envs, name) }) {
			fmt.Fprintf(stderr, "quarry: ignoring the environment variable %q, which is no setting\n", name)
		}
	}
}
