package cli

import (
	"errors"
	"fmt"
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

// configFile is the path of a file of settings, given by flag or in the environment.
type configFile string

// setting is a value that the environment or a config file has for a flag.
type setting struct {
	source source
	// where is the variable's name or the file's path.
	where string
	value any
	// barred says that the command's flag must be typed.
	barred bool
	// mapper is the flag's own, for which a setting that is taken stands in.
	mapper kong.Mapper
}

// Decode reads the value as if it had been typed, and a list as if the flag had been repeated.
func (s *setting) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	words, err := asTyped(s.value, target.Type(), ctx.Value.Tag)
	for i := 0; i < len(words) && err == nil; i++ {
		err = s.mapper.Decode(ctx.WithScanner(kong.Scan().PushTyped(words[i], kong.FlagValueToken)), target)
	}
	if err != nil {
		return fmt.Errorf("set in %s: %w", s.where, err)
	}
	return nil
}

// readSettings returns a config file's settings by flag name.
func readSettings(path string, app *kong.Application) (map[string]*setting, error) {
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
	settings := map[string]*setting{}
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
		if _, twice := settings[name]; twice {
			return nil, fmt.Errorf("the setting %q is there twice", name)
		}
		if name == "config" || name == "help" {
			return nil, fmt.Errorf("%q is a flag that has no meaning in a config file", written)
		}
		settings[name] = &setting{source: fromFile, where: path, value: raw[written]}
	}
	return settings, nil
}

// asTyped returns a value as it would be typed after a flag of the given type, each time that the flag is.
func asTyped(value any, target reflect.Type, tag *kong.Tag) ([]string, error) {
	items, isList := value.([]any)
	switch {
	case isList && !takesSeveral(target):
		return nil, errors.New("the setting takes one value, not a list")
	case !isList:
		items = []any{value}
	}
	separator := tag.Sep
	if target.Kind() == reflect.Map {
		separator = tag.MapSep
	}
	if takesSeveral(target) || target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	words := make([]string, len(items))
	for i, item := range items {
		word, err := asWord(item, target)
		if err != nil {
			return nil, err
		}
		if words[i] = word; isList && separator != -1 {
			words[i] = kong.JoinEscaped([]string{word}, separator)
		}
	}
	return words, nil
}

func asWord(value any, target reflect.Type) (string, error) {
	switch value := value.(type) {
	case string:
		return value, nil
	case []any:
		return "", errors.New("the value is a list of lists, and no setting takes one")
	case map[string]any, []map[string]any:
		return "", errors.New("the value is a table, and no setting takes one")
	}
	// TOML has dropped the spelling by now: 0x61, 97 and 9_7 are all one number.
	if target.Kind() == reflect.String || target == reflect.TypeFor[Key]() {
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
