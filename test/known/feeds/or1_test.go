//go:build known

package cases

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/feed/history"
)

// A reader that is two minutes behind gets a point to resume from before it has been sent 48 MiB, however slow the stores are.
func TestOR1_AReaderOfSlowHistoryIsResolvedOnTheWay(t *testing.T) { readHistory(t, 20*time.Second) }

func TestOR1_Control(t *testing.T) { readHistory(t, time.Second) }

func readHistory(t *testing.T, storesTook time.Duration) {
	windows, floor := history.NewWindows(), 1000*history.Grain
	through := windows.BeginWindow(floor, floor+120*history.Grain)
	windows.Given, windows.Waited = 48<<20, storesTook
	require.Less(t, windows.ShortenWindow(floor, through, 64<<20), through, "its first resolved timestamp is at the end of all that it has missed")
}
