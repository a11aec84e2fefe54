package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The count has every line of quarry.go, blank or not. It has each line elsewhere that names the kit, its folder, or a
// package of the SDK, but for the plain types of package region.
func TestAtMost300LinesDealWithQuarry(t *testing.T) {
	names := regexp.MustCompile(`\b(kit|folder|storekit|client|storefeed|storehttp|tlsfolder)\.\w|"quarry\.example/quarry/[^r]`)
	files, err := filepath.Glob("*.go")
	require.NoError(t, err)
	count := 0
	for _, file := range files {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		for line := range strings.Lines(string(text)) {
			if file == "quarry.go" || !strings.HasSuffix(file, "_test.go") && names.MatchString(line) {
				count++
			}
		}
	}
	t.Log(count, "lines")
	require.LessOrEqual(t, count, 300)
}
