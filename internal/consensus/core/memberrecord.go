package core

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"quarry.example/quarry/server/internal/consensus/blockfile"
)

// memberRecord is what a MemberFile holds. It may be out of date, but all that it says has been true.
type memberRecord struct {
	Cluster, ID uint64
	Forks       forks `json:",omitempty"`
	Membership  Membership
	// The folder has saved Term, and the log up to Commit.
	Term, Commit uint64
}

func (r memberRecord) alone() bool { return r.Membership.isOnlyVoter(r.ID) }

func (r memberRecord) isOf(id identity) bool {
	return r.Cluster == id.Cluster && r.ID == id.ID && slices.Equal(r.Forks, id.Forks)
}

// verdict is what a memberRecord makes of a history.
type verdict int

const (
	uncontradicted verdict = iota
	behind                 // it is this member's, and lacks some of what that once saved
	foreign                // it knows nothing of the cluster that this machine last served
)

// judge holds a history against the record: a folder's, with the term and last index that it has saved, or one that an empty folder is offered.
func (r memberRecord) judge(id identity, term, last uint64) verdict {
	switch {
	case id.ID != 0 && r.Term != 0 && r.Cluster != id.Cluster && r.Cluster != id.Follows:
		return foreign
	case r.isOf(id) && (term < r.Term || last < r.Commit):
		return behind
	}
	return uncontradicted
}

// readMemberRecord takes a file that does not exist for an empty record.
func readMemberRecord(file MemberFile) (record memberRecord, err error) {
	data, err := file.Read()
	if err == nil {
		err = blockfile.Copy(io.Discard, bytes.NewReader(data), &record)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return memberRecord{}, fmt.Errorf("its member file %s cannot be read: %w", file, err)
	}
	return record, nil
}
