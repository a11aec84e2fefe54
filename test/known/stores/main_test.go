//go:build known

package cases

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
