package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/ops/probe"
)

const threeVotersRisk = `With three voters, the cluster stops if one restarts while another is dead, until you run "quarry member vouch". ` +
	`Five go on by themselves: start two more replicas, and run "quarry member add" for each.`

type initCmd struct {
	Addresses []string      `arg:"" help:"HOST:PORT of each replica, as the others reach it. They become members 1, 2 and so on."`
	Timeout   time.Duration `default:"30s" positive:"" help:"How long to wait for the replicas."`
}

func (cmd *initCmd) Run(ctx context.Context, env *Env) error {
	// They may be written as --endpoints are, with commas.
	addresses := strings.Fields(strings.ReplaceAll(strings.Join(cmd.Addresses, " "), ",", " "))
	for _, address := range addresses {
		if err := consensus.CheckAddress(address); err != nil {
			return err
		}
	}
	c, err := connect(env, client.Config{Endpoints: addresses, Timeout: cmd.Timeout})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeoutCause(ctx, cmd.Timeout, errors.New("gave up waiting for the replicas"))
	defer cancel()
	before, err := probe.Until(ctx, c, addresses, probe.Replicas.Answered)
	if err != nil {
		return err
	}
	// A member on a new machine has no member file, and only its cluster can say that it is one.
	time.Sleep(consensus.GreetingDelay)
	id, err := c.Init(ctx)
	if err != nil {
		return err
	}
	if _, err := probe.Until(ctx, c, addresses, probe.Replicas.Healthy); err != nil {
		return fmt.Errorf("cluster %d is founded but does not serve yet: %w", id, err)
	}
	return env.Print(map[string]string{"cluster_id": fmt.Sprint(id)}, func(w io.Writer) {
		outcome := "Founded cluster %d."
		if before.Newest().GetClusterId() != 0 {
			outcome = "These replicas already form cluster %d."
		}
		fmt.Fprintf(w, outcome+" Reach it with --endpoints %s\n", id, strings.Join(addresses, ","))
		if len(addresses) == 3 {
			fmt.Fprintln(w, threeVotersRisk)
		}
	})
}
