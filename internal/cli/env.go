package cli

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"reflect"
	"strconv"
	"text/tabwriter"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/tlsfolder"
)

type globalFlags struct {
	Config   configFile `type:"path" placeholder:"FILE" help:"TOML file of settings, named as the flags are. Flags and the environment override it."`
	TLS      string     `name:"tls" type:"path" placeholder:"FOLDER" help:"Folder with ca.crt, tls.crt and tls.key, as \"quarry certs\" makes. Turns on mutual TLS."`
	JSON     bool       `name:"json" help:"Write results and logs as JSON."`
	LogLevel slog.Level `default:"info" help:"Least level to log: debug, info, warn or error."`
}

// Env is what every command is given.
type Env struct {
	Stdout, Stderr io.Writer
	// Logger writes to Stderr.
	Logger *slog.Logger
	// JSON says that results are for a script.
	JSON bool
	// TLS is for listening and for dialling. It is nil without --tls.
	TLS *tls.Config
	// TLSDir is the folder that TLS was read from, for passing on to child processes.
	TLSDir string
	// patient says that the command is to wait for replicas that are not running.
	patient bool
}

func (f *globalFlags) env(ctx context.Context, stdout, stderr io.Writer) (*Env, error) {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	env := &Env{Stdout: stdout, Stderr: stderr, JSON: f.JSON, TLSDir: f.TLS, Logger: slog.New(slog.NewTextHandler(stderr, options))}
	if f.JSON {
		env.Logger = slog.New(slog.NewJSONHandler(stderr, &slog.HandlerOptions{Level: f.LogLevel, ReplaceAttr: quoteIDs}))
	}
	if f.TLS != "" {
		var err error
		if env.TLS, err = tlsfolder.Follow(ctx, f.TLS, env.Logger); err != nil {
			return nil, fmt.Errorf("--tls: %w", err)
		}
		// A server hangs up on such a certificate, often before its reason has been read.
		if err := security.Newest(env.TLS).CheckDates(); err != nil {
			return nil, fmt.Errorf("--tls %s: %w", f.TLS, err)
		}
	}
	return env, nil
}

// quoteIDs treats every unsigned 64-bit number in a log as a jsonID.
func quoteIDs(_ []string, attr slog.Attr) slog.Attr {
	if value := reflect.ValueOf(attr.Value.Any()); value.Kind() == reflect.Uint64 {
		attr.Value = slog.AnyValue(jsonID(value.Uint()))
	}
	return attr
}

// Print writes a result: value as one line of JSON under --json, and otherwise whatever text
// writes, with its tab-separated columns aligned.
func (e *Env) Print(value any, text func(w io.Writer)) error {
	if e.JSON {
		return json.NewEncoder(e.Stdout).Encode(value)
	}
	return e.buffered(func(out io.Writer) error {
		table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
		text(table)
		return table.Flush()
	})
}

// jsonID is an ID, an epoch, a term, a log position or a timestamp. In JSON it is a string, because most
// readers round large numbers, and would take two for one.
type jsonID uint64

func (id jsonID) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(id), 10), nil }

// buffered gathers small writes to Stdout. A table makes two for each of its cells.
func (e *Env) buffered(write func(out io.Writer) error) error {
	out := bufio.NewWriterSize(e.Stdout, 64<<10)
	if err := write(out); err != nil {
		return err
	}
	return out.Flush()
}
