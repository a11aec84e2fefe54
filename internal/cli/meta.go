package cli

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"quarry.example/quarry/internal/transport/hostport"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/ops/admin"
	"quarry.example/quarry/server/internal/replica"
	"quarry.example/quarry/server/internal/transport/cores"
)

type memberFileFlag struct {
	MemberFile string `type:"path" placeholder:"FILE" help:"Where the replica remembers its place in the cluster, in case the data folder is emptied or put back to a copy. Keep it out of such copies. Default: the folder's path, with .member added."`
}

type metaCmd struct {
	Data   string `required:"" type:"path" placeholder:"FOLDER" help:"Folder for the log and snapshots. If it is empty, the replica waits for \"quarry init\" or \"quarry member add\"."`
	Listen string `default:"127.0.0.1:7400" placeholder:"HOST:PORT" help:"Address for clients and the other replicas. Default: ${default}."`
	memberFileFlag
	httpFlags
	listenFlags
	PeerVia map[uint64]string `placeholder:"ID=HOST:PORT" mapsep:"," help:"Dial this member through another address, such as a proxy's."`
}

func (cmd *metaCmd) Validate() error {
	for id, address := range cmd.PeerVia {
		if id == 0 {
			return errors.New("--peer-via: members are numbered from 1")
		}
		if err := hostport.Check(address); err != nil {
			return fmt.Errorf("--peer-via: %w", err)
		}
	}
	return nil
}

func (cmd *metaCmd) Run(ctx context.Context, env *Env) error {
	if err := cmd.checkServer(env, security.Replica, cmd.Listen, cmd.HTTP); err != nil {
		return err
	}
	cores.ShareByThreads()
	cores.ShortenTurns()
	// With a thousand connections a collection takes tens of milliseconds, and heartbeats have to help.
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	for {
		if err := cmd.run(ctx, env); !errors.Is(err, consensus.ErrReopen) {
			return err
		}
	}
}

func (cmd *metaCmd) run(ctx context.Context, env *Env) error {
	server, err := replica.Open(replica.Config{Dir: cmd.Data, MemberFile: cmd.MemberFile, Listen: cmd.Listen, TLS: env.TLS, PeerVia: cmd.PeerVia, Logger: env.Logger})
	if err != nil {
		return err
	}
	return cmd.serve(ctx, env, server, func(ctx context.Context, config admin.Config) (*admin.Server, error) {
		return admin.ListenReplica(ctx, config, server)
	})
}
