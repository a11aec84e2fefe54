package core

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/wal"
)

// ErrMayBeBehind marks a folder that is whole, but cannot be shown to hold every write that its cluster acknowledged.
var ErrMayBeBehind = errors.New("the folder may lack acknowledged writes")

// Acceptance is the worst folder that Salvage takes. Each includes those before it.
type Acceptance int

// The last two are the operator's word that writes may be lost.
const (
	AcceptNewest Acceptance = iota
	AcceptMayBeBehind
	AcceptIncomplete
)

// Survivor is the folder of a stopped replica.
type Survivor struct {
	Folder disk.Folder
	// MemberFileAt opens the MemberFile at a path.
	MemberFileAt func(path string) MemberFile
	// Beside is the path at which its MemberFile would be by default. Named is the one that the operator gave, if any.
	Beside, Named string
}

// Salvage applies all that the folder holds to machine, even entries not known to be committed, since they may have been
// acknowledged. It returns the last index, and writes nothing. A folder that is worse than accepted gives ErrMayBeBehind
// or ErrIncomplete, and other damage is always an error. journal/consensus/recovering-a-folder.md has the argument.
func (s Survivor) Salvage(machine StateMachine, accepted Acceptance) (last uint64, err error) {
	snapshot, _, err := findNewestSnapshot(s.Folder, func(cause error) error { return cause })
	if err != nil {
		return 0, err
	}
	if snapshot.name == "" {
		return 0, errNoState
	}
	if accepted < AcceptIncomplete {
		err := s.checkNewest(snapshot)
		if tolerated := errors.Is(err, ErrMayBeBehind) && accepted == AcceptMayBeBehind; err != nil && !tolerated {
			return 0, err
		}
	}
	log, contents, err := wal.OpenWhatIsLeft(s.Folder, snapshot.Position)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	if err := snapshot.restoreInto(machine, s.Folder); err != nil {
		return 0, err
	}
	for last = snapshot.Index; last < contents.Last.Index; {
		entries, err := log.Read(last+1, contents.Last.Index+1, maxApplyingBytes)
		if err != nil {
			return 0, err
		}
		for _, e := range entries {
			last = e.GetIndex()
			if err := machine.Apply(last, payload(e), nil); err != nil {
				return 0, err
			}
		}
	}
	return last, nil
}

func incomplete(cause error) error { return fmt.Errorf("%w: %w", ErrIncomplete, cause) }

// checkNewest gives ErrMayBeBehind only if nothing worse is found.
func (s Survivor) checkNewest(snapshot SnapshotFile) error {
	id, err := s.wholeIdentity()
	if err != nil {
		return err
	}
	mark, err := readStopMark(s.Folder, incomplete)
	if err != nil {
		return err
	}
	log, contents, err := wal.OpenReadOnly(s.Folder, snapshot.Position, logReached(mark, id, snapshot))
	if errors.Is(err, wal.ErrShort) {
		return incomplete(err)
	}
	if err != nil {
		return err
	}
	if err := log.Close(); err != nil {
		return err
	}
	record, err := s.ownRecord(id, max(contents.State.Term, snapshot.Term), contents.Last.Index)
	if err != nil {
		return err
	}
	var doubt string
	switch {
	case !inEveryCommit(id.ID, snapshot, contents, record):
		doubt = "other voters could acknowledge writes without its replica"
	case !mark.Log.Is(contents.Found):
		doubt = "its replica did not stop cleanly here, so it may be a copy from before the end"
	case !record.isOf(id):
		doubt = "its member file, which would expose an old copy, is not beside it or where it last was (see --member-file)"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s. Its log ends in term %d, at position %d", ErrMayBeBehind, doubt, contents.Last.Term, contents.Last.Index)
}

func (s Survivor) wholeIdentity() (id identity, err error) {
	switch _, err = blockfile.Check(s.Folder, identityFile, &id); {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, disk.ErrDamaged):
		return id, incomplete(err)
	case err != nil:
		return id, err
	case id.givenUp():
		return id, incomplete(errors.New("a forced recovery has given up its history"))
	}
	return id, id.flaw()
}

// ownRecord holds the folder against every file that may be its MemberFile. It returns an empty record if none is.
func (s Survivor) ownRecord(id identity, term, last uint64) (own memberRecord, err error) {
	for _, path := range []string{s.Named, s.Beside, id.MemberFile} {
		if path == "" {
			continue
		}
		record, err := readMemberRecord(s.MemberFileAt(path))
		switch {
		case err != nil:
			return own, fmt.Errorf("%w; mend that, or add --incomplete to do without the check", err)
		case record.judge(id, term, last) != uncontradicted:
			return own, incomplete(fmt.Errorf("the member file %s shows that it is an old copy", path))
		case record.isOf(id):
			own = record
		case path == s.Named:
			return own, fmt.Errorf("%s does not exist, or is not the member file of replica %d of cluster %d: "+
				"name that one with --member-file, or if it is lost, add --incomplete", path, id.ID, id.Cluster)
		}
	}
	return own, nil
}

// inEveryCommit reports whether the log holds the last change of members that is known to be committed, and no
// majority has been possible without its replica since. A further change would have needed it too, and be in the log.
func inEveryCommit(id uint64, snapshot SnapshotFile, log wal.Contents, record memberRecord) bool {
	committed := snapshot.Membership
	if record.Membership.Version > committed.Version {
		committed = record.Membership
	}
	since := []Membership{committed}
	for _, change := range log.ConfChanges {
		if _, m := decodeConfChange(change); m.Version > committed.Version {
			since = append(since, m)
		}
	}
	canSpareIt := func(m Membership) bool { return m.hasMajority(func(other uint64) bool { return other != id }) }
	return log.Last.Compare(committed.Entry) >= 0 && !slices.ContainsFunc(since, canSpareIt)
}
