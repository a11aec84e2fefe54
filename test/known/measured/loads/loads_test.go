//go:build known

// These bugs show only as waits at full size, so each case runs a benchmark's workload. They need 32 cores that do nothing else.
package cases

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// holds runs a workload, and requires that it keeps one of its limits.
func holds(t *testing.T, limit string, workload ...string) {
	run := exec.CommandContext(t.Context(), os.Getenv("QUARRY_BIN"), append([]string{"sim", "run", "--scratch", t.TempDir()}, workload...)...)
	run.Dir = "../../../.."
	printed, _ := run.CombinedOutput() // A run that is void ends with an error.
	require.Regexp(t, limit+` .* held`, string(printed))
}

func heartbeatsHold(t *testing.T, workload ...string) { holds(t, "heartbeat_p99_ms", workload...) }

// calm is the rated load for a short time, with nothing else.
func calm(t *testing.T) { heartbeatsHold(t, "rated-ticked", "--duration=20") }

func TestKB2_SometimesHeartbeatsHoldInACrowd(t *testing.T) {
	heartbeatsHold(t, "crowd", "--duration=20")
}
func TestKB2_Control(t *testing.T) { calm(t) }

func TestKB5_SometimesHeartbeatsHoldUnderTLS(t *testing.T) {
	heartbeatsHold(t, "rated", "--secure", "--duration=20")
}
func TestKB5_Control(t *testing.T) { calm(t) }

func TestKB8_SometimesHeartbeatsHoldInATakeover(t *testing.T) { heartbeatsHold(t, "takeover") }
func TestKB8_SometimesHeartbeatsHoldBesideHeavyWrites(t *testing.T) {
	heartbeatsHold(t, "bench/badday/hot-writes.json")
}
func TestKB8_Control(t *testing.T) { calm(t) }

func TestKF24_SometimesHeartbeatsHoldInALongRun(t *testing.T) {
	heartbeatsHold(t, "rated-ticked", "--duration=630")
}
func TestKF24_Control(t *testing.T) { calm(t) }

func TestKF26_SometimesHeartbeatsHoldThoughEachIsSentAlone(t *testing.T) {
	heartbeatsHold(t, "bench/crowd/grpc-single.json")
}
func TestKF26_Control(t *testing.T) { calm(t) }

func TestKN16_SometimesHeartbeatsHoldAtTwentyTimesTheLoad(t *testing.T) {
	heartbeatsHold(t, "bench/badday/twentyfold.json", "--duration=20")
}
func TestKN16_Control(t *testing.T) { calm(t) }

func TestKN20_SometimesHeartbeatsHoldAtTenTimesTheLoad(t *testing.T) { heartbeatsHold(t, "tenfold") }
func TestKN20_Control(t *testing.T)                                  { calm(t) }

func TestKN18_SometimesFeedsKeepUpWithAMillionWrites(t *testing.T) {
	holds(t, "resolved_lag_p99_ms", "ingest", "--duration=20")
}

func TestKN18_Control(t *testing.T) {
	holds(t, "resolved_lag_p99_ms", "rated-ticked", "--duration=20")
}
