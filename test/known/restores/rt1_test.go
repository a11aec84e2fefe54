//go:build known

package cases

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestRT1_TimestampsThatOnlyALostStoreSawAreNotHandedOutAgain(t *testing.T) { commitsRise(t, true) }
func TestRT1_Control(t *testing.T)                                             { commitsRise(t, false) }

func commitsRise(t *testing.T, raised bool) {
	s, last := loseTheOnlyWitness(t, raised)
	require.Greater(t, s.put(2, "new"), last)
}

func (s *site) raise(by time.Duration) {
	s.quarry("raise-floors", "--time-floor", time.Now().Add(by).Format(time.RFC3339))
}

// loseTheOnlyWitness returns the last commit of store 1, which is lost. Store 2 was down by then.
func loseTheOnlyWitness(t *testing.T, raised bool) (*site, region.Timestamp) {
	s := newSite(t, 1, 2)
	if s.nodes[2].Kill(); raised {
		s.raise(30 * time.Minute)
	}
	last := s.put(1, "lost")
	s.crash()
	s.restore(2)
	s.quarry("survey", "--stores=2", "--give-up-keys")
	return s, last
}
