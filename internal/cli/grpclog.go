package cli

import (
	"cmp"
	"io"
	"log/slog"
	"strings"

	"google.golang.org/grpc/grpclog"
)

// gRPC would write its errors straight to standard error, and wait for whoever reads that. Its logger can be set only before any use.
func init() { grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, grpcErrors{})) }

type grpcErrors struct{}

func (grpcErrors) Write(line []byte) (int, error) {
	_, said, _ := strings.Cut(string(line), "ERROR: ")
	slog.Warn("gRPC reports a failure", "error", strings.TrimSpace(cmp.Or(said, string(line))))
	return len(line), nil
}
