package admin

import (
	"context"

	"quarry.example/quarry/server/internal/sink"
)

// ListenSink opens the HTTP port of a sink, which has only probes, metrics and profiles.
func ListenSink(config Config, of *sink.Sink) (*Server, error) {
	s, err := listen(config, nil, func() {})
	if err != nil {
		return nil, err
	}
	s.metrics.MustRegister(collector(func(_ context.Context, m *meter) error {
		now := of.Stats()
		m.counter("sink_changes_total", now.Changes, "Changes given to the destination.")
		m.counter("sink_bytes_total", now.Bytes, "Their keys and values.")
		m.gauge("sink_checkpoint_timestamp_seconds", float64(now.Checkpoint.Time().UnixMilli())/1000, "The destination has every change up to this time.")
		m.gauge("sink_waiting_seconds", now.Waiting.Seconds(), "How long the destination has kept the sink waiting, or 0.")
		return nil
	}))
	s.handleProbes(func(context.Context) bool { return of.Stats().Checkpoint != 0 })
	return s, nil
}
