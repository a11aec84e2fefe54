package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestAReadUnderWayDoesNotBringAForgottenRouteBack(t *testing.T) {
	routes, f, m := newRouteTable(10), []byte("f"), []byte("m")
	routes.fill(func() []*region.Region {
		routes.forget([]byte("g"))
		return []*region.Region{{ID: 1, Range: region.Range{End: f}}, {ID: 2, Range: region.Range{Start: f, End: m}}, {ID: 3, Range: region.Range{Start: m}}}
	})
	require.NotNil(t, routes.locate(nil))
	require.Nil(t, routes.locate(f))
	require.NotNil(t, routes.locate(m))
}
