package security

import (
	"fmt"
	"log/slog"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/refusal"
)

func TestAFloodOfDenialsIsSummedUpAndHidesNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		logger := slog.New(slog.NewTextHandler(&out, nil))
		l := denialLog{logger: func() *slog.Logger { return logger }}
		deny := func(name string, times int) {
			for port := range times {
				l.log(Attempt{Caller: Identity{Role: Reader, name: name}, From: fmt.Sprint("10.0.0.1:", port), Operation: OpCapture}, refusal.Denied.Because("no"))
			}
		}
		period := func() (lines string, counted int) {
			time.Sleep(denialPeriod)
			synctest.Wait()
			lines = out.String()
			out.Reset()
			for _, found := range regexp.MustCompile(`(?m)times=(\d+)$`).FindAllStringSubmatch(lines, -1) {
				times, _ := strconv.Atoi(found[1])
				counted += times
			}
			return lines, counted + strings.Count(lines, "msg=denied ")
		}

		deny("flood", 10_000)
		deny("quiet\nlevel=INFO msg=forged"+strings.Repeat("x", 1<<20), 1)
		lines, counted := period()
		require.Equal(t, 10_001, counted)
		require.Equal(t, deniedLines+2, strings.Count(lines, "\n"))
		require.Contains(t, lines, `msg=denied who="quiet\nlevel=INFO msg=forged`)
		require.Less(t, len(lines), 4<<10)

		for i := range 10_000 {
			deny(fmt.Sprint("one of many ", i), 1)
		}
		lines, counted = period()
		require.Equal(t, 10_000, counted)
		require.Equal(t, deniedCallers+1, strings.Count(lines, "\n"))

		deny("flood", 1)
		lines, _ = period()
		require.Contains(t, lines, `msg=denied who=flood role=reader from=10.0.0.1:0 what=capture outcome="denied: no"`)
	})
}
