package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"quarry.example/quarry/internal/meta"
	"quarry.example/quarry/region"
)

const (
	// idMargin is more IDs than the tenfold load uses in three years.
	idMargin = 1_000_000_000_000
	// clockMargin is how far the old leader's clock is assumed to have been ahead of this machine's.
	clockMargin = 10 * time.Second
	// farAhead marks a time floor as a likely slip. It could never be lowered again.
	farAhead = time.Hour
)

type restoreCmd struct {
	File string `arg:"" help:"What \"quarry backup\" wrote."`
	seedFlags
}

func (cmd *restoreCmd) Run(env *Env) error {
	file, err := os.Open(cmd.File)
	if err != nil {
		return err
	}
	defer file.Close()
	rescued, err := meta.ReadBackup(file, env.Logger)
	if err != nil {
		return fmt.Errorf("%s cannot be read as a backup: %w", cmd.File, err)
	}
	defer rescued.Close()
	return cmd.seed(env, rescued)
}

type recoverCmd struct {
	Survivor string `arg:"" help:"Data folder of the surviving replica that is furthest ahead, stopped."`
	seedFlags
}

func (cmd *recoverCmd) Run(env *Env) error {
	rescued, err := meta.ReadSurvivor(cmd.Survivor, env.Logger)
	if err != nil {
		return fmt.Errorf("reading %s: %w", cmd.Survivor, err)
	}
	defer rescued.Close()
	return cmd.seed(env, rescued)
}

// seedFlags are for the commands that start a new cluster from an old one's state.
type seedFlags struct {
	Data      string    `required:"" type:"path" placeholder:"FOLDER" help:"Empty data folder for one replica of the new cluster."`
	IDFloor   uint64    `name:"id-floor" placeholder:"ID" help:"At least the highest region ID that the old cluster ever handed out."`
	TimeFloor time.Time `placeholder:"TIME" help:"Later than every timestamp that the old cluster handed out, written as 2027-01-31T12:00:00Z."`
	Yes       bool      `env:"-" help:"Accept the suggested floors where none are given."`
}

func (f *seedFlags) seed(env *Env, rescued *meta.Rescued) error {
	floors, err := f.floors(rescued.Issued(), rescued.Position())
	if err != nil {
		return err
	}
	if err := rescued.Seed(f.Data, floors); err != nil {
		return fmt.Errorf("writing %s: %w", f.Data, err)
	}
	result := map[string]any{"data": f.Data, "position": rescued.Position(), "id_floor": floors.ID, "time_floor": clock(floors.Timestamp)}
	return env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote the state at log position %d to %s. New IDs will be above %d, and timestamps after %s.\n",
			rescued.Position(), f.Data, floors.ID, clock(floors.Timestamp))
		fmt.Fprintln(w, `Start "quarry meta" on that folder and the other replicas on empty ones, then run "quarry init".`)
	})
}

func (f *seedFlags) floors(issued meta.Floors, position uint64) (meta.Floors, error) {
	latest := max(issued.Timestamp, region.TimestampAt(time.Now())).Time()
	floors := meta.Floors{
		ID:        cmp.Or(f.IDFloor, min(issued.ID, math.MaxInt64)+idMargin),
		Timestamp: region.TimestampAt(cmp.Or(f.TimeFloor, latest.Add(clockMargin).Truncate(time.Second))),
	}
	switch {
	case floors.ID < issued.ID:
		return floors, fmt.Errorf("--id-floor is too low: ID %d was already handed out", issued.ID)
	case f.IDFloor > math.MaxInt64:
		return floors, fmt.Errorf("--id-floor would leave too few IDs: the most is %d", math.MaxInt64)
	case !f.TimeFloor.IsZero() && f.TimeFloor.Before(issued.Timestamp.Time()):
		return floors, fmt.Errorf("--time-floor is too early: a timestamp of %s was already handed out", clock(issued.Timestamp))
	case f.Yes:
	case f.TimeFloor.After(latest.Add(farAhead)):
		return floors, fmt.Errorf("--time-floor is far in the future, and timestamps never go back: add --yes if you mean %s", f.TimeFloor.Format(time.RFC3339))
	case f.IDFloor == 0 || f.TimeFloor.IsZero():
		return floors, fmt.Errorf(floorsAdvice, position, issued.ID, clock(issued.Timestamp), floors.ID, clock(floors.Timestamp))
	}
	return floors, nil
}

const floorsAdvice = `nothing is written until you confirm the floors.
This state ends at log position %d. It knows of IDs up to %d and timestamps up to %s,
but the old cluster may have handed out later ones. First make sure that it is stopped for good.
  --id-floor must be at least the highest region ID that any store was given.
  --time-floor must be later than any old replica's clock ever showed.
Give both, or add --yes to accept: --id-floor %d --time-floor %s`

func clock(ts region.Timestamp) string { return ts.Time().UTC().Format(time.RFC3339Nano) }
