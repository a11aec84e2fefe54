package cli

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"quarry.example/quarry/server/internal/sink"
)

const envPrefix = "QUARRY"

// One file or environment may serve several commands, so a setting means the same to all that take it.
// These tables list, by setting, the commands that have a flag of its name and do not take it.
var (
	// otherMeaning has those whose flag means something else. They go on without the setting, and say so.
	otherMeaning = map[string][]string{
		"after": {"sink"},
		"keep":  {"sim run", "sim worker"},
		"parts": {"size"},
		"role":  {"sim child"},
		"store": {"certs issue"},
		"wait":  {"status", "survey"},
		// A setting is one planner's, and this command saves for all.
		"hot-above": {"planner set"}, "max-lost": {"planner set"}, "max-moves": {"planner set"},
		"merge-below": {"planner set"}, "rate": {"planner set"}, "silence": {"planner set"},
		"split-above": {"planner set"}, "store-limit": {"planner set"}, "tolerance": {"planner set"},
	}
	// savedBy has those that would save in the cluster what may have been set only to narrow another command's
	// view. It could be as wrong to go on without the setting as with it, so they refuse.
	savedBy = map[string][]string{
		"after":    {"subscription create"},
		"contents": {"subscription create"},
		"from":     {"subscription create", "rule set", "scatter"},
		"prefix":   {"subscription create", "rule set", "scatter", "certs issue"},
		"to":       {"subscription create", "rule set", "scatter"},
	}
)

// bounds are the flags that limit a command's harm. Where one must be typed, the command refuses a setting for it,
// and does not go on without.
var bounds = []string{"from", "to", "prefix", "id-floor", "time-floor"}

// alternatives are the flags and arguments that exclude each other, beside those that share an xor tag.
var alternatives = map[string][]string{
	"all":      {"from", "to", "prefix"},
	"consume":  {"changes-only"},
	"gaps":     {"store", "silent"},
	"name":     {"from", "to", "prefix"},
	"prefixes": {"from", "to", "prefix"},
	"region":   {"<key>", "before"},
	"why":      {"apply", "keep-running"},
}

// source is where a flag's value comes from. A higher one wins.
type source int

const (
	unset source = iota
	fromFile
	fromEnvironment
	fromCommandLine
)

// sourceOf may be asked once the command line has been parsed.
func sourceOf(ctx *kong.Context, name string) source {
	for _, step := range ctx.Path {
		if step.Flag != nil && step.Flag.Name == name {
			if step.Resolved {
				return step.Flag.Mapper.(*setting).source
			}
			return fromCommandLine
		}
	}
	return unset
}

// BeforeReset keeps kong from reading the environment, which BeforeResolve does.
func (f *globalFlags) BeforeReset(ctx *kong.Context) error {
	for _, flag := range ctx.Flags() {
		if flag.Name != "config" {
			flag.Tag.Envs = nil
		}
	}
	return nil
}

// BeforeResolve checks the flags that were typed, and lets the environment and the config file supply the others.
func (f *globalFlags) BeforeResolve(ctx *kong.Context) error {
	if err := refuseRepeats(ctx); err != nil {
		return err
	}
	offered, err := offeredSettings(ctx)
	if err != nil {
		return err
	}
	ctx.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		s := offered[flag.Name]
		if s == nil || ctx.Selected() == nil || outranked(ctx, flag, offered) {
			return nil, nil
		}
		switch command := ctx.Selected().Path(); {
		case s.isForAnother(command, flag.Name):
			fmt.Fprintf(ctx.Stderr, "quarry: ignoring %q in %s, where it is for another command\n", flag.Name, s.where)
			return nil, nil
		case slices.Contains(savedBy[flag.Name], command):
			return nil, fmt.Errorf("set in %s, perhaps for another command, and this one would save it: give it on the command line, or unset it", s.where)
		case s.barred && slices.Contains(bounds, flag.Name):
			return nil, fmt.Errorf("it is not taken from %s: give it on the command line, or unset it", s.where)
		case s.barred:
			fmt.Fprintf(ctx.Stderr, "quarry: ignoring %q in %s, since this command takes it only on the command line\n", flag.Name, s.where)
			return nil, nil
		}
		s.mapper, flag.Mapper = flag.Mapper, s
		return s, nil
	}))
	return nil
}

// offeredSettings returns, by name, the highest source of each of the command's flags and arguments that has one.
func offeredSettings(ctx *kong.Context) (map[string]*setting, error) {
	offered := map[string]*setting{}
	var file map[string]*setting
	for _, flag := range ctx.Flags() {
		if path, ok := ctx.FlagValue(flag).(configFile); ok && path != "" {
			var err error
			if file, err = readSettings(string(path), ctx.Model); err != nil {
				return nil, fmt.Errorf("config file %s: %w", path, err)
			}
		}
	}
	// A flag that must be typed has no variable of its own. One of its name counts if another command takes it, or if it is a bound.
	variables := map[string]string{}
	for _, flag := range allFlags(ctx.Model) {
		if !mustBeTyped(flag) && len(flag.Envs) > 0 {
			variables[flag.Name] = flag.Envs[0]
		} else if slices.Contains(bounds, flag.Name) {
			variables[flag.Name] = envPrefix + "_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		}
	}
	for _, flag := range ctx.Flags() {
		if s := file[flag.Name]; s != nil {
			offered[flag.Name], s.barred = s, mustBeTyped(flag)
		}
		if value := os.Getenv(variables[flag.Name]); value != "" {
			offered[flag.Name] = &setting{source: fromEnvironment, where: variables[flag.Name], value: value, barred: mustBeTyped(flag)}
		}
	}
	// A sink's destination in the environment does not hide a range's end in the file.
	if to := offered["to"]; to != nil && file["to"] != nil && to.isForAnother(ctx.Selected().Path(), "to") {
		offered["to"] = file["to"]
	}
	for _, step := range ctx.Path {
		if step.Flag != nil {
			offered[step.Flag.Name] = &setting{source: fromCommandLine}
		} else if step.Positional != nil {
			offered["<"+step.Positional.Name+">"] = &setting{source: fromCommandLine}
		}
	}
	return offered, nil
}

// isForAnother says whether the setting means something else than the command's flag of that name.
// "to" is a sink's if it is written as a destination is, and otherwise the end of a range.
func (s *setting) isForAnother(command, name string) bool {
	if text, isText := s.value.(string); name == "to" {
		return command != "sink" && isText && sink.IsDestination(text)
	}
	return s.source != fromCommandLine && slices.Contains(otherMeaning[name], command)
}

// outranked says whether an alternative to the flag comes from a higher source.
func outranked(ctx *kong.Context, flag *kong.Flag, offered map[string]*setting) bool {
	others := slices.Clone(alternatives[flag.Name])
	for _, other := range ctx.Flags() {
		sharesGroup := slices.ContainsFunc(other.Xor, func(group string) bool { return slices.Contains(flag.Xor, group) })
		if sharesGroup || slices.Contains(alternatives[other.Name], flag.Name) {
			others = append(others, other.Name)
		}
	}
	return slices.ContainsFunc(others, func(name string) bool {
		other := offered[name]
		return other != nil && !other.barred && other.source > offered[flag.Name].source && !other.isForAnother(ctx.Selected().Path(), name)
	})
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
