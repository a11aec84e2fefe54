package cli

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestUntilATimeIncludesEveryTimestampThatIsPrintedWithIt(t *testing.T) {
	at := time.Date(2027, 1, 2, 3, 4, 5, 356e6, time.UTC)
	change, next := region.TimestampAt(at)+7, region.TimestampAt(at.Add(time.Millisecond))
	for typed, want := range map[string]region.Timestamp{change.Time().Format(time.RFC3339Nano): next - 1, fmt.Sprint(uint64(change)): change} {
		var until ending
		require.NoError(t, until.UnmarshalText([]byte(typed)))
		end, err := until.seenFrom(t.Context(), retention{}, region.TimestampAt(at.Add(time.Hour)))
		require.NoError(t, err)
		require.Equal(t, want, end, typed)
	}
}

func TestTextThatIsNotUTF8IsNeverTakenForOtherText(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("QUARRY_ENDPOINTS", replicatest.Start(t, 1).Endpoints[0])
	code, output := run(t, "subscription", "create", "caf\ufffd")
	require.Zero(t, code, output)
	for _, args := range [][]string{
		{"subscription", "drop", "caf\xe8"},
		{"backup", "caf\xe9"},
		{"watch", "--name=caf\xe8"},
		{"certs", "admin", "admin", "--hosts=a,caf\xe8"},
		{"store", "label", "1", "a=b", "c=caf\xe8"},
	} {
		code, output := run(t, args...)
		require.Equal(t, exitUsage, code, "%q: %s", args, output)
		require.Contains(t, output, "not UTF-8")
	}
}

func TestAShellReadsAnOfferedWordAsItWas(t *testing.T) {
	for _, word := range []string{"", `CORP\billing`, `a"b`, "$HOME's `x` !!", "café\ufffd", "a\nb\x1b[2J\n", "caf\xe9f", "\u202ea"} {
		offered := shellWord(word)
		read, err := exec.CommandContext(t.Context(), "bash", "-c", "printf %s "+offered).Output()
		require.NoError(t, err)
		require.Equal(t, word, string(read))
		require.NotRegexp(t, `\pC`, offered)
	}
}
