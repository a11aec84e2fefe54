// Package stores tests the stores' libraries and the example stores.
package stores

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
