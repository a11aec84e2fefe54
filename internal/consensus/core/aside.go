package core

import (
	"path"
	"slices"

	"quarry.example/quarry/server/internal/consensus/wal"
)

const asidePrefix = "set-aside-"

// aside is a replica's decision to leave its lineage, which the next start carries out.
type aside struct {
	// Folder is the subfolder that takes its history. That may be the only copy of what was lost.
	Folder    string
	Successor Lineage
}

// setAside moves the history to where Salvage can read it, and leaves an empty replica
// of the successor. If it is cut short, the next start does the rest.
func (s *identityStore) setAside(names []string) error {
	to := s.Aside
	segments, err := wal.Files(s.folder, names)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !isSnapshot(name) && !slices.Contains(segments, name) && name != sealFile {
			continue
		}
		if err := s.folder.MoveOut(name, path.Join(to.Folder, name)); err != nil {
			return err
		}
	}
	if err := s.folder.Sync(); err != nil {
		return err
	}
	return s.save(identity{Cluster: s.Cluster, ID: s.ID, Lineage: to.Successor})
}
