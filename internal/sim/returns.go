package sim

import (
	"context"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/workload"
)

// timeReturn returns how long after their restart some replicas had each answered a lookup and a size query. It
// gives up once the load has ended and any limit on that time has passed, and returns 0 if there was no time to ask.
func (r *run) timeReturn(ctx context.Context, replicas []*process, restarted time.Duration) time.Duration {
	giveUp := r.result.Schedule.Load.To
	if limit := r.Workload.Limits.ReplicaReturn; limit != nil {
		giveUp = max(giveUp, restarted+workload.Seconds(*limit).Duration())
	}
	if giveUp <= restarted {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, giveUp-r.clock.Now())
	defer cancel()
	for _, p := range replicas {
		for r.readFrom(ctx, p) != nil {
			if !r.sleepUntil(ctx, r.clock.Now()+probePause) {
				return measure.Never
			}
		}
	}
	return r.clock.Now() - restarted
}

func (r *run) readFrom(ctx context.Context, replica *process) error {
	c, err := client.New(client.Config{Endpoints: []string{replica.address}, OnlyEndpoints: true, TLS: r.TLS})
	if err != nil {
		return err
	}
	defer c.Close()
	if _, err = c.Locate(ctx, nil); err == nil {
		_, err = c.Size(ctx, region.Range{})
	}
	return err
}
