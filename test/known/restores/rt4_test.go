//go:build known

package cases

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRT4_AStoreThatWasGivenUpAndReturnsAloneServesNoOldValue(t *testing.T) { returnAlone(t, 1) }
func TestRT4_Control(t *testing.T)                                             { returnAlone(t, 2) }

func returnAlone(t *testing.T, with int) {
	s := newSite(t, 1)
	s.nodes[1].Kill()
	s.start(2)
	require.Eventually(t, func() bool { return s.Client.GiveUpStore(t.Context(), 1) == nil }, 3*patience, time.Second)
	s.quarry("survey", "--give-up-keys")
	s.put(2, "confirmed")
	s.crash()
	s.restore(with)
	s.quarry("survey", fmt.Sprint("--stores=", with))
	require.Equal(t, "confirmed", s.insist(with, http.MethodGet, ""))
}
