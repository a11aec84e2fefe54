package manual

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheGuaranteesNameRealTestsAndEveryPlantedBug(t *testing.T) {
	page, err := os.ReadFile("../README.md")
	require.NoError(t, err)
	var tests strings.Builder
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		tests.Write(source)
		return err
	}))
	for _, name := range regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(page), -1) {
		require.True(t, strings.Contains(tests.String(), "func "+name+"("), "there is no %s", name)
	}
	guarantees, err := os.ReadFile("../../docs/guarantees.md")
	require.NoError(t, err)
	promise := regexp.MustCompile(`(?m)^\| P\d+ `)
	require.Equal(t, promise.FindAllString(string(guarantees), -1), promise.FindAllString(string(page), -1))
	patches, err := os.ReadDir("../planted")
	require.NoError(t, err)
	for _, patch := range patches {
		require.Contains(t, string(page), strings.TrimSuffix(patch.Name(), ".patch"))
	}
}
