// Package restore founds a new cluster on the state of a lost one, and keeps it closed until it is safe to serve. That has four phases.
//
//  1. Rescue (rescue.go) reads a backup, or a surviving replica's folder, of any released format.
//  2. Seeding raises the floors of IDs and timestamps, closes the state, and writes it to a new folder.
//  3. While the cluster is closed it hands out no ID or timestamp, and its stores register. Door.Admit keeps strangers' folders
//     out. Whether a folder is new enough is replicated state, and so is judged by package state/stores, in gate.go and rolls.go.
//  4. It opens by a naming, a registration, a removal or a survey's plan. Each passes the Door first (opening.go).
//
// A restored cluster never opens while a replica of one that it replaces answers (search.go), and its counters start above any
// number that those can have handed out.
package restore

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"log/slog"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/replica/state"
)

// Rescued is the state of a cluster that no longer runs, from which a new one can be founded. It
// must be closed.
type Rescued struct {
	state    *state.Machine
	position uint64
}

// Floors are a region ID and a timestamp above which a cluster hands out new ones.
type Floors = state.Floors

// ReadBackup loads a backup.
func ReadBackup(backup io.Reader, logger *slog.Logger) (*Rescued, error) {
	var start bytes.Buffer
	origin, err := consensus.BackupOrigin(io.TeeReader(backup, &start))
	if err != nil {
		return nil, err
	}
	buffered := bufio.NewReader(io.MultiReader(&start, backup))
	rescued, err := rescue(logger, origin, func(machine consensus.StateMachine) (uint64, error) { return consensus.ReadBackup(buffered, machine) })
	if err != nil {
		return nil, err
	}
	if err := checkEnd(buffered, rescued.state.Version()); err != nil {
		rescued.Close()
		return nil, err
	}
	return rescued, nil
}

// checkEnd refuses whatever follows a backup, since that may be a later one.
func checkEnd(rest *bufio.Reader, version state.Version) error {
	_, err := rest.Peek(1)
	// Backups of format 5 go on with a block that has the clock of the machine that took them.
	if err == nil && version <= state.Version5 {
		if err := blockfile.Copy(io.Discard, rest, new(struct{})); err != nil {
			return err
		}
		_, err = rest.Peek(1)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return cmp.Or(err, errors.New("more follows the end of the backup, as when several were appended to one file or pipe: give the newest by itself"))
}

// ReadSurvivor loads everything in a stopped replica's data folder, committed or not. The rest is as for consensus.Salvage.
func ReadSurvivor(dir, memberFile string, accepted consensus.Acceptance, logger *slog.Logger) (*Rescued, error) {
	origin, err := consensus.FolderOrigin(dir)
	if err != nil {
		return nil, err
	}
	return rescue(logger, origin, func(machine consensus.StateMachine) (uint64, error) {
		return consensus.Salvage(dir, machine, accepted, memberFile)
	})
}

func rescue(logger *slog.Logger, origin consensus.Origin, load func(consensus.StateMachine) (uint64, error)) (*Rescued, error) {
	machine := &offline{state: state.New(logger)}
	machine.state.Map.IsNews = func(uint64) bool { return false }
	position, err := load(machine)
	if err != nil {
		machine.state.Map.Close()
		return nil, err
	}
	machine.state.Descend(origin.Cluster, origin.Addresses)
	return &Rescued{state: machine.state, position: position}, nil
}

// Position is the last log position that the state includes.
func (r *Rescued) Position() uint64 { return r.position }

// Issued returns the highest ID and timestamp that the state knows to have been handed out.
func (r *Rescued) Issued() Floors { return r.state.Issued() }

// SafeFloors returns floors of at least least, above all that the old cluster, or one restored from
// it, can have handed out while its clock showed up to now.
func (r *Rescued) SafeFloors(least Floors, now time.Time) Floors {
	return r.state.SafeFloors(least, now)
}

// Closure returns what the cluster that Seed has founded waits for, or nil if it is open.
func (r *Rescued) Closure() *quarryv1.Closure { return r.state.Closure() }

// Seed writes the state to an unused data folder. A cluster founded on that folder hands out only
// IDs and timestamps above floors.
func (r *Rescued) Seed(dir string, floors Floors, how state.Founding, now time.Time) error {
	r.state.Refound(floors, how, now)
	snapshot := r.state.Snapshot()
	defer snapshot.Close()
	return consensus.Seed(dir, foundingPosition(r.position, now), snapshot)
}

// foundingPosition is past every position of every earlier life, as no log grows by an entry a
// microsecond. So a watch that resumes from one of those is told to start again.
func foundingPosition(last uint64, now time.Time) uint64 {
	micros := uint64(max(now.UnixMicro()-1000*state.EpochMillis, 1))
	if last >= micros {
		// An earlier restore's clock was ahead of this one.
		return last + micros
	}
	return micros
}

// Close frees the state.
func (r *Rescued) Close() { r.state.Map.Close() }

// offline applies a log that nobody waits on.
type offline struct {
	state *state.Machine
}

func (o *offline) Apply(position uint64, entry []byte, _ any) error {
	_, err := o.state.Apply(position, entry, false)
	return err
}

func (o *offline) Appended(uint64, []byte)      {}
func (o *offline) Expect(uint64, []byte)        {}
func (o *offline) Lost(any, error)              {}
func (o *offline) Snapshot() consensus.Snapshot { return o.state.Snapshot() }

func (o *offline) Restore(position uint64, r *bufio.Reader) error {
	return o.state.Restore(position, r)
}
