package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

type raiseFloorsCmd struct {
	clusterFlags
	IDFloor   uint64    `env:"-" name:"id-floor" placeholder:"ID" help:"Hand out only higher region IDs from now on."`
	TimeFloor time.Time `env:"-" placeholder:"TIME" help:"Hand out only later timestamps from now on, written as 2027-01-31T12:00:00Z."`
}

func (cmd *raiseFloorsCmd) Validate() error {
	if cmd.IDFloor == 0 && cmd.TimeFloor.IsZero() {
		return errors.New("give --time-floor or --id-floor, as in the refusal of the store")
	}
	if time.Until(cmd.TimeFloor) > tooFarAhead {
		return errors.New("--time-floor is more than ten years away, and timestamps never go back")
	}
	return nil
}

func (cmd *raiseFloorsCmd) Run(ctx context.Context, env *Env) error {
	floors := client.Floors{RegionID: cmd.IDFloor}
	if cmd.TimeFloor.UnixMilli() > 0 {
		floors.Timestamp = region.TimestampAt(cmd.TimeFloor)
	}
	return cmd.withClient(env, func(c *client.Client) error {
		if err := c.RaiseFloors(ctx, floors); err != nil {
			return err
		}
		return env.Print(map[string]any{"id_floor": jsonID(floors.RegionID), "time_floor": clock(floors.Timestamp)}, func(w io.Writer) {
			fmt.Fprintln(w, `The floors are raised, which no earlier backup shows, so take another. Restart the store if it has stopped: "quarry status" then says if anything else is needed.`)
		})
	})
}
