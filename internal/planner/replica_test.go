package planner_test

import (
	"testing"

	"quarry.example/quarry/server/internal/planner"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

// A replica imports the planner, so the package's own tests cannot import a replica.
func init() {
	planner.StartReplica = func(t *testing.T) planner.Cluster { return lone{replicatest.Start(t, 1)} }
}

type lone struct{ *replicatest.Cluster }

func (l lone) Address() string { return l.Endpoints[0] }
