package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"quarry.example/quarry/internal/transport/hostport"
	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim"
	"quarry.example/quarry/server/internal/sim/keeper"
	"quarry.example/quarry/server/internal/sim/report"
	"quarry.example/quarry/server/internal/sim/worker"
	"quarry.example/quarry/server/internal/sim/workload"
)

type simCmd struct {
	Run    simRunCmd    `cmd:"" help:"Run a workload on real processes, check every answer and report."`
	Worker simWorkerCmd `cmd:"" help:"Offer this machine to a run on a fleet."`
	Child  simChildCmd  `cmd:"" hidden:"" help:"Be one of a run's store hosts or load workers. The simulator starts these itself."`
}

// scratchFlags are for commands whose processes need a disk for the length of a run.
type scratchFlags struct {
	Scratch string `placeholder:"FOLDER" help:"Where to make the folder for the processes' data and logs. It must be on a real disk. Default: the temporary folder."`
	Keep    bool   `help:"Keep that folder. Otherwise only the logs are kept, and only after a failure."`
}

// withScratch runs work in a new folder.
func (f *scratchFlags) withScratch(env *Env, work func(dir string) error) error {
	if f.Scratch != "" {
		if err := os.MkdirAll(f.Scratch, 0o750); err != nil {
			return err
		}
	}
	scratch, err := disk.NewScratch(f.Scratch, "quarry-sim-")
	if err != nil {
		return err
	}
	if f.Keep {
		scratch.Keep()
	}
	dir := scratch.Path
	err = work(dir)
	scratch.Keep()
	entries, _ := os.ReadDir(dir) // What cannot be listed cannot be tidied either.
	for _, entry := range entries {
		if failed := err != nil && !errors.Is(err, context.Canceled); !f.Keep && (!failed || !strings.HasSuffix(entry.Name(), ".log")) {
			err = errors.Join(err, os.RemoveAll(dir+"/"+entry.Name()))
		}
	}
	if os.Remove(dir) != nil {
		fmt.Fprintln(env.Stderr, "The processes' logs are in", dir)
	}
	return err
}

type simRunCmd struct {
	Workload     string   `arg:"" help:"A workload file, or a built-in one: map, rated, rated-ticked, tenfold, routers, fanout, firehose, ingest, catchup, faults, takeover, zone, crowd, overload, slow-leader, slow-follower, slow-gateway or slow-feed."`
	Report       string   `placeholder:"FILE" help:"Write the full report here, as JSON."`
	Seed         *uint64  `help:"Use this seed instead of the file's."`
	Duration     seconds  `placeholder:"SECONDS" help:"Run the load this long instead, such as 20 or 30m."`
	Endpoints    []string `placeholder:"HOST:PORT" xor:"own" env:"-" help:"Use this running cluster instead of starting one. Its map is replaced, so it must have no real stores. Never taken from the environment or a config file."`
	Secure       bool     `xor:"own,fleet" help:"Run the cluster with mutual TLS, under an authority made for the run."`
	Profile      string   `placeholder:"FOLDER" help:"Save each process's CPU profile of the load here."`
	ServerBinary string   `placeholder:"FILE" type:"existingfile" xor:"fleet" help:"Run the replicas, gateways and feed servers from this build of quarry, to compare it with another."`
	scratchFlags

	Fleet        string        `placeholder:"HOST:PORT" xor:"fleet" help:"Start nothing here, and wait at this address for \"quarry sim worker\" on other machines."`
	FleetWait    time.Duration `default:"5m" positive:"" help:"How long to wait for them. Default: ${default}."`
	StoreHosts   uint16        `placeholder:"N" positive:"" help:"Share the stores among this many processes instead of the file's number."`
	FeedServers  *uint16       `placeholder:"N" help:"Run this many feed servers instead of the file's number."`
	Gateways     uint16        `placeholder:"N" help:"Run this many gateways instead of the file's number."`
	ReplicaCores uint16        `placeholder:"N" positive:"" help:"Give each replica this many cores instead of the file's number."`
	Abuse        uint16        `placeholder:"N" default:"1" help:"Multiply the clients of the file's abusers by this. With 0 there are none."`
	LoadWorkers  uint16        `placeholder:"N" help:"Share the routers and subscribers among this many processes. Default: as the workload needs."`
	listenFlags
}

// seconds is typed as a number of them, or as a duration such as 2m.
type seconds float64

func (s *seconds) UnmarshalText(typed []byte) error {
	number, err := strconv.ParseFloat(string(typed), 64)
	if duration, durationErr := time.ParseDuration(string(typed)); durationErr == nil {
		number, err = duration.Seconds(), nil
	}
	*s = seconds(number)
	if err != nil || !(number > 0) {
		return fmt.Errorf("%q is not a time above 0, such as 20 or 30m", typed)
	}
	return nil
}

func (cmd *simRunCmd) workload() (*workload.Workload, error) {
	w, err := workload.Open(cmd.Workload)
	if err != nil {
		return nil, err
	}
	w.Seed = *cmp.Or(cmd.Seed, &w.Seed)
	w.Duration = cmp.Or(workload.Seconds(cmd.Duration), w.Duration)
	if cmd.Fleet == "" {
		w.Cluster.StoreHosts = w.HostsOnOneMachine()
	}
	w.Cluster.StoreHosts = cmp.Or(int(cmd.StoreHosts), w.Cluster.StoreHosts)
	w.Cluster.Gateways = cmp.Or(int(cmd.Gateways), w.Cluster.Gateways)
	w.Cluster.ReplicaCores = cmp.Or(int(cmd.ReplicaCores), w.Cluster.ReplicaCores)
	w.MultiplyAbusers(int(cmd.Abuse))
	if cmd.FeedServers != nil {
		w.Cluster.FeedServers = int(*cmd.FeedServers)
	}
	return w, w.Validate()
}

func (cmd *simRunCmd) Run(ctx context.Context, env *Env) error {
	w, err := cmd.workload()
	if err := cmp.Or(err, cmd.check(env, cmd.Fleet)); err != nil {
		return err
	}
	if err := cmp.Or(cmd.checkCertificate(env, w), cmd.checkReport()); err != nil {
		return err
	}
	// A report that cannot be written should be known before the run, and an earlier one must not
	// pass for this run's.
	if err := cmd.saveReport(nil); err != nil {
		return err
	}
	return cmd.withScratch(env, func(dir string) error {
		outcome, err := sim.Run(ctx, sim.Config{
			Workload: w, Dir: dir, Endpoints: trimmed(cmd.Endpoints), TLS: env.TLS, TLSDir: env.TLSDir, Secure: cmd.Secure,
			Listen: cmd.Fleet, FleetWait: cmd.FleetWait, ServerBinary: cmd.ServerBinary, LoadWorkers: int(cmd.LoadWorkers), ProfileDir: cmd.Profile,
			Progress: func(line string) { fmt.Fprintln(env.Stderr, line) },
		})
		if err != nil {
			return errors.Join(err, cmd.saveReport(&report.Report{Workload: w.Name, Seed: w.Seed, Void: true, VoidReasons: []string{err.Error()}}))
		}
		if err := errors.Join(cmd.saveReport(outcome), env.Print(outcome, outcome.WriteText)); err != nil || outcome.Passed {
			return err
		}
		return fmt.Errorf("%q did not pass", w.Name)
	})
}

// checkCertificate refuses a run whose processes would share a certificate that others turn away.
func (cmd *simRunCmd) checkCertificate(env *Env, w *workload.Workload) error {
	if env.TLS == nil || len(cmd.Endpoints) == 0 || cmd.Fleet != "" {
		return nil
	}
	if len(w.Subscribers) > 0 {
		return errors.New("subscribers: feed servers follow only stores with a store's certificate, and these would share the one in --tls. " +
			"Leave the subscribers out, or run the stores with --fleet")
	}
	if env.TLS.Certificates[0].Leaf.VerifyHostname("127.0.0.1") != nil {
		return errors.New(`the run's processes reach each other at 127.0.0.1, which the certificate in --tls does not name: ` +
			`make one with "quarry certs admin FOLDER --hosts 127.0.0.1"`)
	}
	return nil
}

// checkReport refuses to replace any file but an earlier report.
func (cmd *simRunCmd) checkReport() error {
	if info, err := os.Stat(cmd.Report); err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil //nolint:nilerr // Writing says what is wrong with the path.
	}
	file, err := os.Open(cmd.Report)
	if err != nil {
		return err
	}
	defer file.Close()
	var earlier struct{ Void *bool }
	if json.NewDecoder(file).Decode(&earlier) != nil || earlier.Void == nil {
		return fmt.Errorf("--report: %s exists and is not a report, so it is not replaced", cmd.Report)
	}
	return nil
}

func (cmd *simRunCmd) saveReport(outcome *report.Report) error {
	if cmd.Report == "" {
		return nil
	}
	text, err := json.MarshalIndent(cmp.Or(outcome, &report.Report{Void: true, VoidReasons: []string{"the run did not end"}}), "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(cmd.Report, append(text, '\n'), 0o644)
}

type simWorkerCmd struct {
	Coordinator string `required:"" placeholder:"HOST:PORT" help:"Address that \"quarry sim run --fleet\" waits at. It may start later."`
	Role        string `required:"" enum:"meta,feed,gateway,store_host,load" help:"What this machine runs: meta, feed, gateway, store_host or load."`
	Listen      string `placeholder:"HOST:PORT" help:"Address at which its process listens, and the other machines reach it. A load worker needs none."`
	scratchFlags
	listenFlags
}

func (cmd *simWorkerCmd) Run(ctx context.Context, env *Env) error {
	if err := hostport.Check(cmd.Coordinator); err != nil {
		return fmt.Errorf("--coordinator: %w", err)
	}
	name, err := os.Hostname()
	if cmd.Role != localcluster.RoleLoad {
		name = cmd.Listen
		if hostport.CheckAdvertised(cmd.Listen) != nil {
			return fmt.Errorf("--listen must name the host and port at which others reach this %s", cmd.Role)
		}
	}
	if err := cmp.Or(err, cmd.check(env, cmd.Listen)); err != nil {
		return err
	}
	return cmd.withScratch(env, func(dir string) error {
		place := keeper.Place{Role: cmd.Role, Coordinator: cmd.Coordinator, Listen: cmd.Listen, Insecure: cmd.Insecure, TLSDir: env.TLSDir}
		return keeper.Serve(ctx, place, name, dir, env.TLS)
	})
}

type simChildCmd struct {
	Coordinator string `required:"" help:"Address of the coordinator."`
	Role        string `required:"" enum:"store_host,load" help:"Kind of worker."`
	Index       int    `help:"Place among the workers of its role."`
	Data        string `required:"" help:"Folder for a store host's disk."`
	Listen      string `help:"Address of a store host."`
	listenFlags
}

func (cmd *simChildCmd) Run(ctx context.Context, env *Env) error {
	if err := cmd.check(env, cmd.Listen); err != nil {
		return err
	}
	return worker.Run(ctx, worker.Config{
		Coordinator: cmd.Coordinator, Role: cmd.Role, Index: cmd.Index, Dir: cmd.Data, Listen: cmd.Listen, TLS: env.TLS, Logger: env.Logger,
	})
}
