package cli

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
)

// decoders replace kong's own where those would take a slip for a value. A flag tagged
// positive:"" refuses 0, which it would otherwise take to mean that it was not given.
func decoders() kong.OptionFunc {
	options := []kong.Option{
		kong.NamedMapper("path", kong.MapperFunc(decodePath)),
		kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(decodeDuration)),
	}
	for _, kind := range []reflect.Kind{reflect.Int, reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64} {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeCount)))
	}
	// Lists are cut into their items before those are decoded, which also replaces bytes.
	usual := kong.NewRegistry().RegisterDefaults()
	word, words := onlyUTF8(usual.ForType(reflect.TypeFor[string]())), reflect.TypeFor[[]string]()
	usual.RegisterKind(reflect.String, word)
	options = append(options, kong.KindMapper(reflect.String, word), kong.TypeMapper(words, onlyUTF8(usual.ForType(words))))
	return func(k *kong.Kong) (err error) {
		for _, option := range options {
			err = errors.Join(err, option.Apply(k))
		}
		return err
	}
}

// onlyUTF8 refuses the text in which kong would replace bytes, and so take one name for another.
func onlyUTF8(next kong.Mapper) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		if !utf8.ValidString(ctx.Scan.Peek().String()) {
			return errors.New("the value is not UTF-8")
		}
		return next.Decode(ctx, target)
	}
}

// decodePath expands ~/, which no shell does in a config file. Unlike kong's own decoder, it does
// not take an empty path for the current folder.
func decodePath(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("path")
	if err != nil {
		return err
	}
	path := token.String()
	if strings.HasPrefix(path, "~/") {
		path = kong.ExpandPath(path)
	}
	if path == "" && ctx.Value.Required {
		return errors.New("the path is empty")
	}
	target.SetString(path)
	return nil
}

// decodeDuration refuses a negative one, which would make --silent list everything.
func decodeDuration(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("duration")
	if err != nil {
		return err
	}
	duration, err := parseDuration(token.String())
	if err != nil || duration < 0 {
		return fmt.Errorf("%q is not a length of time, such as 30s, 24h or 7d", token.String())
	}
	if duration == 0 && ctx.Value.Tag.Has("positive") {
		return errors.New("the time must be above 0")
	}
	target.SetInt(int64(duration))
	return nil
}

var leadingDays = regexp.MustCompile(`^([\d.]+)d(.*)$`)

// parseDuration adds days, of 24 hours, to what package time reads.
func parseDuration(typed string) (time.Duration, error) {
	parts := leadingDays.FindStringSubmatch(typed)
	if parts == nil {
		return time.ParseDuration(typed)
	}
	return time.ParseDuration(strings.Repeat(parts[1]+"h", 24) + parts[2])
}

var thousands = regexp.MustCompile(`^\s*[1-9]\d{0,2}(,\d{3})+(\.\d*)?[^\d,]*$`)

// parseBytes takes a comma only between thousands. humanize drops every comma, and would read 1,5 as 15.
func parseBytes(typed string) (uint64, error) {
	if strings.Contains(typed, ",") && !thousands.MatchString(typed) {
		return 0, strconv.ErrSyntax
	}
	return humanize.ParseBytes(typed)
}

var leadingZeros = regexp.MustCompile(`^0[0_]*(\d)`)

// decodeCount reads a whole number that is not negative. To kong, 010 would be octal.
func decodeCount(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("number")
	if err != nil {
		return err
	}
	least, most := uint64(0), uint64(math.MaxUint64)>>(64-target.Type().Bits())
	if target.CanInt() {
		most /= 2
	}
	if ctx.Value.Tag.Has("positive") {
		least = 1
	}
	n, err := strconv.ParseUint(leadingZeros.ReplaceAllString(strings.TrimSpace(token.String()), "$1"), 0, 64)
	if err != nil || n < least || n > most {
		return fmt.Errorf("%q is not a whole number from %d to %s", token.String(), least, count(most))
	}
	target.Set(reflect.ValueOf(n).Convert(target.Type()))
	return nil
}

func takesSeveral(target reflect.Type) bool {
	return target.Kind() == reflect.Map || target.Kind() == reflect.Slice && target != reflect.TypeFor[Key]()
}

// refuseRepeats refuses a second value for a flag that takes one. kong would drop the first.
func refuseRepeats(ctx *kong.Context) error {
	given := map[*kong.Flag]bool{}
	for _, step := range ctx.Path {
		if flag := step.Flag; flag != nil && !flag.IsBool() && !takesSeveral(flag.Target.Type()) {
			if given[flag] {
				return fmt.Errorf("--%s is given twice, and takes one value", flag.Name)
			}
			given[flag] = true
		}
	}
	return nil
}
