package core

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
	"quarry.example/quarry/server/internal/consensus/wal"
)

func TestAStartKeepsTheSpaceOfAnObsoleteSnapshotForTheNext(t *testing.T) {
	const older, newest, next = 10, 20, 30
	for name, obsolete := range map[string][]string{
		"killed while writing one":   {snapshotName(next, 1) + blockfile.PartialSuffix},
		"killed before retiring one": {snapshotName(older, 1)},
		"both, and a small file":     {snapshotName(older, 1), snapshotName(next, 1) + blockfile.PartialSuffix, identityFile + blockfile.PartialSuffix},
	} {
		t.Run(name, func(t *testing.T) {
			folder := memdisk.New()
			save := func(name string, index uint64) {
				_, err := blockfile.Save(folder, name, disk.Unpaced, func(w io.Writer) error {
					return blockfile.Write(w, snapshotHeader{Position: wal.Position{Term: 1, Index: index}}, bytes.NewReader(make([]byte, 1000)))
				})
				require.NoError(t, err)
			}
			save(snapshotName(newest, 1), newest)
			for _, name := range obsolete {
				save(name, older)
			}

			kept, err := keepNewestSnapshot(folder, func(cause error) error { return cause })
			require.NoError(t, err)
			require.EqualValues(t, newest, kept.Index)
			names, err := folder.List()
			require.NoError(t, err)
			require.Equal(t, []string{kept.name, blockfile.SpareFile}, names)
		})
	}
}
