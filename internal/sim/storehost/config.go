package storehost

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/serving/port"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/storeclient"
	"quarry.example/quarry/server/internal/sim/workload"
)

// Label marks a store in the registry as a simulated one.
const Label = storeclient.Label

// Config is what one host needs.
type Config struct {
	// Dir is the host's data folder.
	Dir string
	// Port gets the host's services, and is served until the host closes.
	Port *port.Server
	// Address is where others reach Port. It defaults to the port's own.
	Address string
	// TLS is for dialling other hosts.
	TLS    *tls.Config
	Client *client.Client
	// Endpoints are the replicas', for stores that report on plain gRPC or through gateways.
	Endpoints []string
	Workload  *workload.Workload
	// Keys is the initial map. The caller has reserved its region IDs.
	Keys *keyspace.Map
	// Index says which of the workload's hosts this is, from 0.
	Index int
	// Feeds makes the stores take writes and serve feeds even if the workload asks for neither.
	Feeds bool
	// Reports and Writes are told what the stores really did, for the checkers. Either may be nil.
	Reports ReportObserver
	Writes  WriteObserver
	Logger  *slog.Logger
}

func (c *Config) setDefaults() {
	c.Address = cmp.Or(c.Address, c.Port.Address())
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.Feeds = c.Feeds || c.Workload.Has(workload.Write) || len(c.Workload.Subscribers) > 0
	if c.Reports == nil {
		c.Reports = noObserver{}
	}
	if c.Writes == nil {
		c.Writes = noObserver{}
	}
}

// identity is saved in the data folder, so that a host with other initial regions refuses to open it.
func (c *Config) identity() string {
	cluster := c.Workload.Cluster
	return fmt.Sprintf("host %d of %d, with %d stores, %d regions from ID %d and seed %d",
		c.Index, cluster.StoreHosts, cluster.Stores, cluster.Regions, c.Keys.ID(0), c.Workload.Seed)
}
