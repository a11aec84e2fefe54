// Package cli is the quarry command. Each subcommand is a struct in a file of its own, listed in
// commands, with a method
//
//	Run(ctx context.Context, env *Env) error
//
// The context ends at the first Ctrl-C or SIGTERM, and a command must then return promptly. Results
// go to env.Stdout, and everything else to env.Stderr. A flag can also be set in the
// environment or in the config file, unless it confirms a loss and is tagged env:"-". If another command
// has a flag of the same name and another meaning, see the tables in sources.go.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/consensus"
)

type commands struct {
	globalFlags

	Up      upCmd      `cmd:"" group:"run" help:"Run a whole cluster on this machine, with simulated stores, until Ctrl-C."`
	Meta    metaCmd    `cmd:"" group:"run" help:"Run one metadata replica."`
	Init    initCmd    `cmd:"" group:"run" help:"Found a cluster on replicas whose disks are empty. Repeating it is harmless."`
	Sim     simCmd     `cmd:"" group:"run" help:"Run a workload on a simulated cluster, and check every answer."`
	Feed    feedCmd    `cmd:"" group:"run" help:"Run a feed server."`
	Gateway gatewayCmd `cmd:"" group:"run" help:"Run a gateway, which joins many clients' packets into few for the replicas."`

	Put          putCmd          `cmd:"" group:"data" help:"Write a key to the simulated store that leads it."`
	Delete       deleteCmd       `cmd:"" group:"data" help:"Delete a key from the simulated store that leads it."`
	Watch        watchCmd        `cmd:"" group:"data" help:"Follow the changes to a range of keys, as JSON lines."`
	Sink         sinkCmd         `cmd:"" group:"data" help:"Send a named subscription's changes to Kafka, PostgreSQL, S3, a folder or a webhook."`
	Subscription subscriptionCmd `cmd:"" group:"data" help:"Create, list or drop named subscriptions, or set how long history is kept."`
	Lag          lagCmd          `cmd:"" group:"data" help:"Say why a feed is behind."`

	Locate  locateCmd  `cmd:"" group:"map" help:"Find the region that holds a key."`
	Size    sizeCmd    `cmd:"" group:"map" help:"Add up a range of keys, or cut it into equal parts."`
	Tenants tenantsCmd `cmd:"" group:"map" help:"List the tenants and their sizes, or those over their quota."`
	Scan    scanCmd    `cmd:"" group:"map" help:"List regions: all of them, one store's, the silent ones, or the gaps."`
	Largest largestCmd `cmd:"" group:"map" help:"List the largest regions."`
	Hot     hotCmd     `cmd:"" group:"map" help:"List the regions, or the stores, with the most load."`
	Stores  storesCmd  `cmd:"" group:"map" help:"List the stores, what they hold and when they were last heard from."`

	Status      statusCmd      `cmd:"" group:"operate" help:"Show the servers, who leads, and what is wrong."`
	Member      memberCmd      `cmd:"" group:"operate" help:"List, add, remove, replace or move replicas, or hand over the leadership."`
	Store       storeCmd       `cmd:"" group:"operate" help:"Label, cordon, drain or remove a store."`
	Order       orderCmd       `cmd:"" group:"operate" help:"Tell stores to split, merge or move a region, or list what they have been told."`
	Dismiss     dismissCmd     `cmd:"" group:"operate" help:"Forget a feed server that is gone for good."`
	Rebalance   rebalanceCmd   `cmd:"" group:"operate" help:"Plan the moves that repair, drain and even out the stores, and carry them out."`
	Planner     plannerCmd     `cmd:"" group:"operate" help:"Show the planners that keep running, or save their settings."`
	Rule        ruleCmd        `cmd:"" group:"operate" help:"Say how many peers a range has, and where they and its leaders belong."`
	Scatter     scatterCmd     `cmd:"" group:"operate" help:"Split a range ahead of an import, and deal its regions out to the stores."`
	Survey      surveyCmd      `cmd:"" group:"operate" help:"Ask every store what it holds, to open a restored cluster or to make lost keys anew."`
	ResetRange  resetRangeCmd  `cmd:"" group:"operate" help:"Make the map forget a range that a wrong report took, so that its true owners get back in."`
	Backup      backupCmd      `cmd:"" group:"operate" help:"Save a consistent copy of a running cluster to a file."`
	Restore     restoreCmd     `cmd:"" group:"operate" help:"Prepare a new cluster from a backup."`
	Recover     recoverCmd     `cmd:"" group:"operate" help:"Prepare a new cluster from a survivor, after a majority is lost for good."`
	RaiseFloors raiseFloorsCmd `cmd:"" group:"operate" help:"Move timestamps or IDs forward for good, for a store that has used numbers far ahead."`
	Certs       certsGroup     `cmd:"" group:"operate" help:"Make a certificate, as with \"certs admin certs/admin\", or revoke one."`

	Version    versionCmd    `cmd:"" help:"Print the version."`
	Completion completionCmd `cmd:"" help:"Print the line that turns on tab completion in a shell."`
}

var groups = []kong.Group{
	{Key: "run", Title: "Run:"},
	{Key: "map", Title: "Read the map:"},
	{Key: "data", Title: "Write and follow changes:"},
	{Key: "operate", Title: "Operate:"},
}

// Exit codes.
const (
	exitFailure = 1
	exitUsage   = 2
)

// ballastBytes spaces out garbage collections. The map lives outside the Go heap, which is then so
// small that it would be collected many times a second. The ballast is never touched, so it costs
// only the garbage that it lets build up.
const ballastBytes = 32 << 20

// Main runs the command line and returns the process's exit code.
func Main(args []string) int {
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// A second signal gets the default treatment, and ends a shutdown that hangs.
	context.AfterFunc(ctx, stop)
	return Run(ctx, args, os.Stdout, os.Stderr)
}

func newParser(ctx context.Context, cli *commands, stdout, stderr io.Writer, exit func(int)) *kong.Kong {
	return kong.Must(cli,
		kong.Name("quarry"),
		kong.Description("Quarry's metadata service: the region map, range sizes and change feeds.\n\n"+
			"Try \"quarry up --demo\". Keys are text, or hex after 0x."),
		kong.Writers(stdout, stderr),
		kong.Exit(exit),
		kong.DefaultEnvars(envPrefix),
		kong.ExplicitGroups(groups),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true, FlagsLast: true, WrapUpperBound: 110}),
		kong.Vars{"usual_endpoints": usualEndpoints, "memo_dir": consensus.DefaultMemoDir},
		decoders(),
		kong.BindFor(ctx),
	)
}

// Run is Main with the context and the outputs given.
func Run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	var cli commands
	helped := false
	parser := newParser(ctx, &cli, stdout, stderr, func(int) { helped = true })
	kongplete.Complete(parser)
	if helped {
		return 0
	}
	parsed, err := parser.Parse(spelledOut(args))
	if helped {
		return 0
	}
	if err != nil {
		fmt.Fprintf(stderr, "quarry: %v\nSee \"%s --help\".\n", err, commandPath(err))
		return exitUsage
	}
	var log *serverLog
	if isServer(parsed) {
		// Operators send SIGHUP to have certificates read again, which happens by itself. SIGPIPE means that the log's reader has gone.
		signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
		log = newServerLog(stderr)
		defer log.close()
		stderr = log
	}
	warnOfUnknownVariables(parser.Model, stderr)
	if !usesTLS(parsed) {
		cli.TLS = ""
	}
	following, done := context.WithCancel(ctx)
	defer done()
	env, err := cli.env(following, stdout, stderr)
	if err == nil {
		env.patient = isPatient(parsed)
		if log != nil {
			log.reportDrops(func(lines int) {
				env.Logger.Error("dropped lines of this log, which was not being read", "lines", lines)
			})
		}
		err = parsed.Run(env)
	}
	if err != nil {
		fmt.Fprintf(stderr, "quarry: %v\n", err)
		if errors.Is(err, client.ErrUnavailable) {
			fmt.Fprintln(stderr, `"quarry status", with the same --endpoints and --tls, says more.`)
		}
		return exitFailure
	}
	return 0
}

func isServer(parsed *kong.Context) bool {
	return slices.Contains([]string{"meta", "feed", "gateway", "sink"}, parsed.Selected().Path())
}

// usesTLS is false for the commands that dial nobody, and may be run before the folder exists.
func usesTLS(parsed *kong.Context) bool {
	return !slices.Contains([]string{"certs issue", "version", "completion", "restore", "recover"}, parsed.Selected().Path())
}

// isPatient is true for a server, for status, which says what each replica does, and if --timeout is given.
func isPatient(parsed *kong.Context) bool {
	return slices.Contains([]string{"feed", "sink", "status"}, parsed.Selected().Path()) || os.Getenv(envPrefix+"_TIMEOUT") != "" ||
		slices.ContainsFunc(parsed.Path, func(step *kong.Path) bool { return step.Flag != nil && step.Flag.Name == "timeout" })
}

// spelledOut turns the usual ways of asking for help or the version into the command line's own.
func spelledOut(args []string) []string {
	switch {
	case len(args) == 0:
		return []string{"--help"}
	case args[0] == "help":
		return append(slices.Clone(args[1:]), "--help")
	case args[0] == "--version":
		return append([]string{"version"}, args[1:]...)
	}
	return args
}

// commandPath names as much of the command as was understood before a mistake.
func commandPath(err error) string {
	if mistake, ok := errors.AsType[*kong.ParseError](err); ok && mistake.Context != nil && mistake.Context.Selected() != nil {
		return mistake.Context.Selected().FullPath()
	}
	return "quarry"
}
