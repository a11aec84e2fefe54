package cli

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/grpclog"
)

func TestGRPCLogsToTheServersLog(t *testing.T) {
	var logged strings.Builder
	log := newServerLog(&logged)
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(log, nil)))
	grpclog.Error("failed to flush")
	log.close()
	require.Contains(t, logged.String(), `error="failed to flush"`)
}
