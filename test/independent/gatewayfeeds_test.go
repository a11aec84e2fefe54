package independent

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

// TestGatewayFeeds is TestFeeds with the stores reporting and taking timestamps through gateways, which fail too.
func TestGatewayFeeds(t *testing.T) {
	t.Parallel()
	f := startFeeds(t, 2, false)
	// The writers' own lookups stay away, so that the gateways' metrics count the stores' requests.
	f.locate = func(ctx context.Context, key []byte) (region.Span, error) {
		members := f.members()
		response, err := members[rand.IntN(len(members))].Lookup(ctx, &quarryv1.LookupRequest{Queries: []*quarryv1.Query{{By: &quarryv1.Query_Key{Key: key}}}})
		if err != nil {
			return region.Span{}, err
		}
		return region.Span{Region: *regionOf(response.GetSpans()[0])}, nil
	}
	faults := f.faults()
	for _, o := range outages {
		faults = append(faults, fault{"gateways: " + o.name, false, func(c *cluster, m []*replica) {
			f.useGateways(m)
			defer o.begin(c, m, c.gateways[c.rng.IntN(2):])()
			c.progress()
			c.hold()
		}})
	}
	f.check(faults)
	t.Logf("gateways forwarded %d requests", f.forwarded())
	assert.Greater(t, f.forwarded(), f.committed.Load()/4, "too little went through gateways")
}

// useGateways returns once stores are sending through gateways. It restarts a store host, since a
// client that has seen gateways fail may avoid them for minutes.
func (f *feedClients) useGateways(members []*replica) {
	const enough = 100
	f.awaitListing(members, f.gateways, true)
	host := oneOf(f.rng, f.hosts)
	host.Kill()
	require.NoError(f.t, host.Start())
	require.NoError(f.t, host.WaitListening(f.ctx))
	before := f.forwarded()
	f.await("stores use the gateways", func() bool { return f.forwarded() > before+enough })
}
