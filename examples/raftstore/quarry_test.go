package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storekit"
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

func TestAWriteOfSeveralKeysIsLoggedWhole(t *testing.T) {
	s := idleStore(t, stateOf(7, "a", "c", 1, 1, 1))
	g := s.group(7)
	require.NoError(t, g.raft.Campaign())
	g.settle()
	g.serving = true
	changes := []region.Change{{Key: []byte("a"), Value: []byte("1"), Timestamp: 5}, {Key: []byte("b"), Value: []byte("2"), Timestamp: 5}}
	quarry{store: s}.Propose(storekit.Write{Region: 7, Term: g.term, Changes: changes})
	(<-s.events)()
	g.settle()
	for _, change := range changes {
		require.NotNil(t, s.get(versionKey(change.Key, change.Timestamp)))
	}
}
