//go:build known

package cases

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZR8_ATrialsCopyThatComesFirstKeepsNoTrueFolderOut(t *testing.T) { afterATrial(t, true) }
func TestZR8_Control(t *testing.T)                                       { afterATrial(t, false) }

func afterATrial(t *testing.T, copyFirst bool) {
	s := newSite(t, 1)
	s.crash()
	original := s.dirs[1]
	s.dirs[1] = t.TempDir()
	require.NoError(t, os.CopyFS(s.dirs[1], os.DirFS(original)))
	s.restore(1)
	s.quarry("survey", "--stores=1")
	// A store answers the next survey only once it has its roll.
	s.quarry("survey")
	s.crash()
	if s.restore(); copyFirst {
		s.start(1)
		s.nodes[1].Kill()
	}
	s.dirs[1] = original
	require.True(t, s.admits(1, "old folder"), "the true folder is refused")
}
