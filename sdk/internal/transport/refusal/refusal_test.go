package refusal

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWrappedReasonIsNotTakenForAnOutage(t *testing.T) {
	err := fmt.Errorf("%w: no store has the label", Invalid)
	require.False(t, Retryable(err))
	require.Equal(t, &Error{Reason: Invalid, Cause: "no store has the label"}, From(err))
}
