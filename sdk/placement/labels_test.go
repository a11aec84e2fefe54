package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLabelsAreReadAsPeopleTypeThem(t *testing.T) {
	for _, typed := range []string{"zone=z1,rack=r 1", "zone=z1, rack=r 1", " zone = z1 ,rack=r 1 ", "zone=z1,rack=r 1,", "zone=z1,rack=r 1,zone=z1\r"} {
		labels := map[string]string{}
		require.NoError(t, ParseLabels(labels, typed), typed)
		require.Equal(t, map[string]string{"zone": "z1", "rack": "r 1"}, labels, typed)
	}
}

func TestLabelsThatCouldBeMisreadAreRefused(t *testing.T) {
	for typed, cause := range map[string]string{
		"": "not NAME=VALUE", "zone": "not NAME=VALUE", "=z1": "not NAME=VALUE", "zone:z1": "not NAME=VALUE", "zone=z1,z2": "one value",
		"zone=z1 rack=r1": "put a comma", "zone=z1;rack=r1": "put a comma", "zone==z1": "more than one", "zone=z1,zone=z2": "both",
	} {
		require.ErrorContains(t, ParseLabels(map[string]string{}, typed), cause, typed)
	}
}
