package wal

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

func TestOthersFilesAreLeftAlone(t *testing.T) {
	s := newSubject(t, 1)
	foreign := map[string]string{"log-20270106": "a rotated log\n", "log-20270107": "", "log-1": "notes\n", "log-+00002": "notes\n"}
	for name, text := range foreign {
		file, err := s.disk.Create(name)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte(text), 0)
		require.NoError(t, err)
	}
	for range 5 {
		s.mustWrite(0, 10)
		require.True(t, same(s.entries, s.reopen()))
	}
	require.NoError(t, s.damage)
	for name, text := range foreign {
		file, err := s.disk.Open(name)
		require.NoError(t, err)
		size, err := file.Size()
		require.NoError(t, err)
		require.EqualValues(t, len(text), size, name)
	}
}

// readOnly is a folder in which one file is another user's.
type readOnly struct {
	disk.Folder
	name string
}

func (r readOnly) Open(name string) (disk.File, error) {
	if name == r.name {
		return nil, fs.ErrPermission
	}
	return r.Folder.Open(name)
}

func TestAnotherUsersFileIsOnlyRead(t *testing.T) {
	folder := readOnly{memdisk.New(), "log-20270106"}
	_, err := folder.Create(folder.name)
	require.NoError(t, err)
	files, err := Files(folder, []string{folder.name})
	require.NoError(t, err)
	require.Empty(t, files)
}

// Earlier releases numbered their files on from any such name that they had seen.
func TestASegmentWithALongNumberIsRead(t *testing.T) {
	s := newSubject(t, 1)
	s.mustWrite(0, 3)
	require.NoError(t, s.disk.Rename(s.log.current().name, "log-20270107"))
	require.True(t, same(s.entries, s.reopen()))
	require.NoError(t, s.damage)
}
