package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/ops/health"
	"quarry.example/quarry/server/internal/replica/restore"
	"quarry.example/quarry/server/internal/replica/state"
)

// A floor can never be lowered again. A time floor past farAhead is a likely slip, and one past
// tooFarAhead can be nothing else.
const (
	farAhead    = time.Hour
	tooFarAhead = 10 * 365 * 24 * time.Hour
)

type restoreCmd struct {
	File string `arg:"" help:"What \"quarry backup\" wrote: a file, s3://BUCKET/PATH, or - for standard input."`
	seedFlags
}

func (cmd *restoreCmd) Run(ctx context.Context, env *Env) error {
	if err := cmd.check(); err != nil {
		return err
	}
	if cmd.File == "-" {
		return consensus.Restoring(cmd.Data, func() error { return cmd.restore(env, os.Stdin, "the input") })
	}
	if info, err := os.Stat(cmd.File); err == nil && info.IsDir() {
		return notABackup(ctx, cmd.File)
	}
	from, err := openPlace(cmd.File)
	if err != nil {
		return err
	}
	return consensus.Restoring(cmd.Data, func() error {
		file, err := from.open(ctx)
		if err != nil {
			return err
		}
		defer file.Close()
		return cmd.restore(env, file, from.String())
	})
}

// notABackup refuses a folder, and names the newest backup of a series that it holds.
func notABackup(ctx context.Context, folder string) error {
	names, err := onDisk(folder).list(ctx, "")
	if err != nil {
		return err
	}
	var newest, newestTime string
	for _, name := range names {
		_, taken, _ := strings.Cut(name, "-")
		if strings.HasSuffix(name, ".backup") && taken >= newestTime {
			newest, newestTime = name, taken
		}
	}
	if newest == "" {
		return fmt.Errorf(`%s is a folder, and a backup is a file: "quarry recover" reads a replica's data folder`, folder)
	}
	return fmt.Errorf("%s is a folder: name one of its backups, such as %s", folder, shellWord(filepath.Join(folder, newest)))
}

func (cmd *restoreCmd) restore(env *Env, file io.Reader, name string) error {
	rescued, err := restore.ReadBackup(file, env.Logger)
	if err != nil {
		return fmt.Errorf("%s cannot be read as a backup: %w", name, err)
	}
	defer rescued.Close()
	return cmd.seed(env, rescued)
}

type recoverCmd struct {
	Survivor string `arg:"" help:"Data folder of the surviving replica that is furthest ahead, stopped. It is only read."`
	memberFileFlag
	MayBeBehind bool `env:"-" help:"Accept a folder that cannot be shown to hold every acknowledged write, such as that of one voter of three."`
	Incomplete  bool `env:"-" help:"Accept even a folder that is known to lack some of what its replica held."`
	seedFlags
}

func (cmd *recoverCmd) Run(env *Env) error {
	if err := cmd.check(); err != nil {
		return err
	}
	info, err := os.Stat(cmd.Survivor)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return fmt.Errorf(`%s is not a folder: "quarry restore" reads a backup`, cmd.Survivor)
	}
	if within(cmd.Data, info) {
		return fmt.Errorf("--data is inside the survivor's folder, which must stay as it is: choose an empty folder outside %s", cmd.Survivor)
	}
	return consensus.Restoring(cmd.Data, func() error { return cmd.salvage(env) })
}

func (cmd *recoverCmd) accepted() consensus.Acceptance {
	switch {
	case cmd.Incomplete:
		return consensus.AcceptIncomplete
	case cmd.MayBeBehind:
		return consensus.AcceptMayBeBehind
	}
	return consensus.AcceptNewest
}

func (cmd *recoverCmd) salvage(env *Env) error {
	rescued, err := restore.ReadSurvivor(cmd.Survivor, cmd.MemberFile, cmd.accepted(), env.Logger)
	if errors.Is(err, consensus.ErrMayBeBehind) {
		return fmt.Errorf(`reading %s: %w. If the cluster can still serve, leave it at most two voters with "quarry member remove", stop those cleanly, `+
			"and take either folder. Otherwise take the survivor with the highest term, and then position, and add --may-be-behind", cmd.Survivor, err)
	}
	if errors.Is(err, consensus.ErrIncomplete) {
		return fmt.Errorf("reading %s: %w. Copy it again, or take another replica's folder or a backup. If none has more, add --incomplete", cmd.Survivor, err)
	}
	if err != nil {
		return fmt.Errorf("reading %s: %w", cmd.Survivor, err)
	}
	defer rescued.Close()
	return cmd.seed(env, rescued)
}

// within reports whether an absolute path, which need not exist, is folder or lies below it.
func within(path string, folder os.FileInfo) bool {
	if info, err := os.Stat(path); err == nil && os.SameFile(info, folder) {
		return true
	}
	parent := filepath.Dir(path)
	return parent != path && within(parent, folder)
}

// seedFlags are for the commands that start a new cluster from an old one's state.
type seedFlags struct {
	Data      string    `required:"" type:"path" placeholder:"FOLDER" help:"Empty data folder for one replica of the new cluster."`
	IDFloor   *uint64   `name:"id-floor" env:"-" placeholder:"ID" help:"At least the highest region ID that the old cluster ever handed out."`
	TimeFloor time.Time `env:"-" placeholder:"TIME" help:"Your word that the old cluster handed out no later timestamp, written as 2027-01-31T12:00:00Z. A cluster whose stores give no marks then opens by itself, unless an old replica answers."`
	KeepFeeds bool      `env:"-" help:"With --time-floor: your word that every store is on its newest data, and was never given up. Feeds may then go on."`
	Yes       bool      `env:"-" help:"Accept a floor that is far ahead."`
}

// check refuses what it can before the state is read, which may take a while.
func (f *seedFlags) check() error {
	if now := time.Now(); now.UnixMilli() < state.EpochMillis {
		return fmt.Errorf("this machine's clock shows %s, and the floors are taken from it: set it first", now.Format(time.RFC3339))
	}
	if f.IDFloor != nil && *f.IDFloor > math.MaxInt64 {
		return fmt.Errorf("--id-floor would leave too few IDs: the most is %d", math.MaxInt64)
	}
	if f.KeepFeeds && f.TimeFloor.IsZero() {
		return errors.New(`--keep-feeds goes with --time-floor: otherwise give it to "quarry survey", once the cluster has started`)
	}
	if err := consensus.CheckUnused(f.Data); err != nil {
		return fmt.Errorf("--data %s: %w", f.Data, err)
	}
	return nil
}

func (f *seedFlags) seed(env *Env, rescued *restore.Rescued) error {
	now := time.Now()
	floors, err := f.floors(rescued, now)
	if err != nil {
		return err
	}
	if err := rescued.Seed(f.Data, floors, state.Founding{Vouched: !f.TimeFloor.IsZero(), KeepFeeds: f.KeepFeeds}, now); err != nil {
		return fmt.Errorf("writing %s: %w", f.Data, err)
	}
	closure := rescued.Closure()
	closed := closure != nil && !closure.GetVouched()
	result := map[string]any{"data": f.Data, "position": jsonID(rescued.Position()), "id_floor": jsonID(floors.ID), "time_floor": clock(floors.Timestamp), "closed": closed}
	return env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote the state at log position %d to %s. New IDs will be above %d, and timestamps after %s.\n",
			rescued.Position(), f.Data, floors.ID, clock(floors.Timestamp))
		fmt.Fprintln(w, "Make sure that the old cluster is stopped for good. Then:")
		fmt.Fprintln(w, `  1. Start "quarry meta" on that folder and the other replicas on empty ones, and run "quarry init".`)
		fmt.Fprintln(w, "  2. Restart the stores, routers, feed servers and subscribers.")
		if closed {
			fmt.Fprintln(w, `  3. Run "quarry status", and then the command that it gives, which names every store that is left and opens the cluster.`)
		}
		if closed && !f.KeepFeeds {
			fmt.Fprintln(w, "    ", health.KeepFeedsAdvice)
		}
	})
}

// floors lets the flags raise the suggested floors, and never lower them.
func (f *seedFlags) floors(rescued *restore.Rescued, now time.Time) (restore.Floors, error) {
	issued, suggested := rescued.Issued(), rescued.SafeFloors(restore.Floors{}, now)
	if err := errors.Join(f.checkIDFloor(issued, suggested), f.checkTimeFloor(issued, suggested)); err != nil {
		return restore.Floors{}, err
	}
	var given restore.Floors
	if f.IDFloor != nil {
		given.ID = *f.IDFloor
	}
	if !f.TimeFloor.IsZero() {
		given.Timestamp = region.TimestampAt(f.TimeFloor)
	}
	return rescued.SafeFloors(given, now), nil
}

func (f *seedFlags) checkIDFloor(issued, suggested restore.Floors) error {
	switch {
	case f.IDFloor == nil:
	case *f.IDFloor < issued.ID:
		return fmt.Errorf("--id-floor is too low: ID %d was already handed out", issued.ID)
	case *f.IDFloor > suggested.ID && !f.Yes:
		return fmt.Errorf("--id-floor is above %d, the most that can have been handed out, and IDs never go back: add --yes if you mean %d", suggested.ID, *f.IDFloor)
	}
	return nil
}

func (f *seedFlags) checkTimeFloor(issued, suggested restore.Floors) error {
	if f.TimeFloor.IsZero() {
		return nil
	}
	given := f.TimeFloor.Format(time.RFC3339)
	switch ahead := f.TimeFloor.Sub(suggested.Timestamp.Time()); {
	case f.TimeFloor.Before(issued.Timestamp.Time()):
		return fmt.Errorf("--time-floor is too early: a timestamp of %s was already handed out", clock(issued.Timestamp))
	case ahead > tooFarAhead:
		return fmt.Errorf("--time-floor is far in the future, and timestamps never go back: %s is more than ten years away", given)
	case ahead > farAhead && !f.Yes:
		return fmt.Errorf("--time-floor is far in the future, and timestamps never go back: add --yes if you mean %s", given)
	}
	return nil
}

func clock(ts region.Timestamp) string { return ts.Time().UTC().Format(time.RFC3339Nano) }
