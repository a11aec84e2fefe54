package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

func TestRestoreOfAFolderNamesTheNextStep(t *testing.T) {
	for advice, files := range map[string][]string{
		"quarry recover":            {"identity"},
		"2027-01-10.backup":         {"2027-01-10.backup"},
		"3-20270110T090000Z.backup": {"3-20270110T080000Z.backup", "3-20270110T090000Z.backup", "7-20270109T100000Z.backup", "notes-z"},
	} {
		dir := t.TempDir()
		for _, file := range files {
			require.NoError(t, os.WriteFile(filepath.Join(dir, file), nil, 0o600))
		}
		code, output := run(t, "restore", dir, "--data", t.TempDir())
		require.Equal(t, exitFailure, code)
		require.Contains(t, output, advice)
	}
}

func TestAnEndpointWithoutAPortIsASettingThatCannotBeRead(t *testing.T) {
	for _, command := range []string{"size", "scan", "gateway"} {
		code, output := run(t, command, "--endpoints", "127.0.0.1:1, 127.0.0.1")
		require.Equal(t, exitUsage, code, output)
		require.Contains(t, output, `"127.0.0.1" is not HOST:PORT`)
	}
}

func TestAHotRegionWhoseLeaderMovedIsListedOnce(t *testing.T) {
	row := func(id, store, leader uint64) hotRow {
		return hotRow{HotRegion: &quarryv1.HotRegion{Id: id, Store: store}, leader: leader}
	}
	rows := []hotRow{row(1, 5, 6), row(2, 5, 7), row(1, 6, 6), row(2, 6, 7), row(3, 5, 5)}
	want := []hotRow{rows[1], rows[2], rows[4]}
	require.Equal(t, want, onePerRegion(rows))
}
