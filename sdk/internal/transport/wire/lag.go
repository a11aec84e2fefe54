package wire

import (
	"cmp"

	"quarry.example/quarry/api/quarryv1"
)

// MaxLagRows is the most holders, and the most subscribers, that a feed server lists.
const MaxLagRows, defaultLagRows = 1000, 10

// LagRows returns how many of each a request asks for.
func LagRows(request *quarryv1.LagRequest) int {
	return int(min(cmp.Or(request.GetLimit(), defaultLagRows), MaxLagRows))
}
