package consensus

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func memoDir(t testing.TB) string {
	if err := CheckMemoDir(DefaultMemoDir); err != nil {
		t.Skip(err)
	}
	t.Setenv("TMPDIR", DefaultMemoDir)
	return t.TempDir()
}

func takeMemoOf(t *testing.T, dir string, id uint64) (*memoFile, []byte, error) {
	m := &memoFile{dir: dir}
	t.Cleanup(m.release)
	data, err := m.Take(7, id)
	return m, data, err
}

func TestAMemoGoesToOneLaterProcessOfItsMember(t *testing.T) {
	dir := memoDir(t)
	first, data, err := takeMemoOf(t, dir, 1)
	require.NoError(t, err)
	require.Empty(t, data)
	require.NoError(t, first.Write([]byte("a longer one")))
	require.NoError(t, first.Write([]byte("the last")))
	_, _, err = takeMemoOf(t, dir, 1)
	require.ErrorContains(t, err, "another process")
	first.release()

	_, data, err = takeMemoOf(t, dir, 2)
	require.NoError(t, err)
	require.Empty(t, data)
	second, data, err := takeMemoOf(t, dir, 1)
	require.NoError(t, err)
	require.Equal(t, "the last", string(data))

	_, err = second.file.WriteAt([]byte("torn"), memoHeadBytes)
	require.NoError(t, err)
	second.release()
	_, data, err = takeMemoOf(t, dir, 1)
	require.NoError(t, err)
	require.Empty(t, data)
}

func TestAMemoThatOthersCouldHaveWrittenIsRefused(t *testing.T) {
	dir, elsewhere := memoDir(t), filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(elsewhere, []byte("kept"), 0o600))
	require.NoError(t, os.Symlink(elsewhere, filepath.Join(dir, "quarry-7-1.memo")))
	require.NoError(t, os.Link(elsewhere, filepath.Join(dir, "quarry-7-2.memo")))
	open := filepath.Join(dir, "quarry-7-3.memo")
	require.NoError(t, os.WriteFile(open, nil, 0o600))
	require.NoError(t, os.Chmod(open, 0o666))
	for id := range uint64(3) {
		_, _, err := takeMemoOf(t, dir, id+1)
		require.Error(t, err)
	}
	kept, err := os.ReadFile(elsewhere)
	require.NoError(t, err)
	require.Equal(t, "kept", string(kept))
}

func TestAReplacementOfAMemberThatAnswersIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	added := newReplica(t).start()
	err := added.node.Join(t.Context(), Replacement{Endpoints: []string{c[0].address}, Of: 3, Address: added.address})
	require.ErrorContains(t, err, "still answers")
}

// BenchmarkMemo is what each sync of the log gains in work.
func BenchmarkMemo(b *testing.B) {
	m := &memoFile{dir: memoDir(b)}
	defer m.release()
	_, err := m.Take(7, 1)
	require.NoError(b, err)
	for data := make([]byte, 400); b.Loop(); {
		require.NoError(b, m.Write(data))
	}
}
