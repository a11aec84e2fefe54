package blockfile

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

func encode(t testing.TB, payload []byte) []byte {
	var file bytes.Buffer
	require.NoError(t, Write(&file, "header", bytes.NewReader(payload)))
	return file.Bytes()
}

func decode(file []byte) (header string, payload []byte, err error) {
	r, err := NewReader(bytes.NewReader(file), &header)
	if err == nil {
		payload, err = io.ReadAll(r)
	}
	return header, payload, err
}

func TestPayloadsOfAnySizeComeBack(t *testing.T) {
	for _, size := range []int{0, 1, blockBytes, 3*blockBytes + 1} {
		payload := make([]byte, size)
		_, err := rand.NewChaCha8([32]byte{}).Read(payload)
		require.NoError(t, err)
		file := encode(t, payload)
		header, got, err := decode(file)
		require.NoError(t, err)
		require.Equal(t, "header", header)
		require.Equal(t, payload, got)

		var copied bytes.Buffer
		require.NoError(t, Copy(&copied, bytes.NewReader(append(file, "what follows"...)), &header))
		require.Equal(t, file, copied.Bytes())
	}
}

func TestEveryFlipAndTruncationIsFound(t *testing.T) {
	file := encode(t, []byte("payload"))
	for i := range file {
		_, _, err := decode(file[:i])
		require.ErrorIs(t, err, disk.ErrDamaged)
		flipped := slices.Clone(file)
		flipped[i] ^= 1
		_, _, err = decode(flipped)
		require.Error(t, err)
	}
}

func TestSaveIsAllOrNothing(t *testing.T) {
	payload := bytes.Repeat([]byte{1}, 2*disk.TrickleBytes)
	for seed := range uint64(25) {
		folder := memdisk.New()
		folder.FailAfter(int(seed), memdisk.ErrPowerLoss)
		_, failed := Save(folder, "file", disk.Unpaced, func(w io.Writer) error { return Write(w, "header", bytes.NewReader(payload)) })
		folder.PowerLoss(rand.New(rand.NewPCG(seed, 0)))
		names, err := folder.List()
		require.NoError(t, err)
		if failed == nil || slices.Contains(names, "file") {
			_, err := Check(folder, "file", new(string))
			require.NoError(t, err)
		}
	}
}

func TestARetiredFileIsTakenOver(t *testing.T) {
	folder := memdisk.New()
	save := func(name string, size int) {
		_, err := SaveLarge(folder, name, disk.Unpaced, func(w io.Writer) error { return Write(w, name, bytes.NewReader(make([]byte, size))) })
		require.NoError(t, err)
	}
	save("first", 5<<20)
	save("second", 5<<20)
	require.NoError(t, Retire(folder, "first", disk.Unpaced))
	require.NoError(t, Retire(folder, "second", disk.Unpaced))
	save("third", 10)
	names, err := folder.List()
	require.NoError(t, err)
	require.Equal(t, []string{"third"}, names)
	size, err := Check(folder, "third", new(string))
	require.NoError(t, err)
	require.Less(t, size, int64(100))
}

// robbedFolder loses a file once it has been listed.
type robbedFolder struct {
	disk.Folder
	lost string
}

func (f robbedFolder) List() ([]string, error) {
	names, err := f.Folder.List()
	return names, errors.Join(err, f.Remove(f.lost))
}

func TestAFileThatGoesWhileItIsRetiredIsNoError(t *testing.T) {
	for _, other := range []string{"other", SpareFile} {
		folder := robbedFolder{memdisk.New(), "old"}
		for _, name := range []string{"old", other} {
			_, err := Save(folder, name, disk.Unpaced, func(io.Writer) error { return nil })
			require.NoError(t, err)
		}
		require.NoError(t, Retire(folder, "old", disk.Unpaced), other)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(encode(f, []byte("payload")))
	f.Fuzz(func(t *testing.T, file []byte) {
		_, payload, err := decode(file)
		require.LessOrEqual(t, len(payload), len(file))
		require.Equal(t, err == nil, Copy(io.Discard, bytes.NewReader(file), new(string)) == nil)
	})
}
