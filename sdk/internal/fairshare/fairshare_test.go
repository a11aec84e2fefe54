package fairshare

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachHolderLeavesSomeForTheNextAndAllComesBack(t *testing.T) {
	p := NewPool(1024)
	claimants, want := []Claimant{NewClaimant(4, true), NewClaimant(8, true), NewClaimant(4, false), 0}, []int64{512, 256, 240, 16}
	for range 2 {
		for i, c := range claimants {
			var taken int64
			for p.Of(c).TryAcquire(1) {
				taken++
			}
			require.Equal(t, want[i], taken)
		}
		for i, c := range claimants {
			p.Of(c).Release(want[i])
		}
		require.Empty(t, p.held)
	}
}
