// Package ownership tests that each key has one owner through moves, old folders and restores.
package ownership

import (
	"flag"
	"runtime"
	"strconv"
	"testing"

	"quarry.example/quarry/server/test/harness"
)

// leastParallel is the default of -parallel on few cores. These tests mostly wait, and two at a time they take nearly ten minutes.
const leastParallel = 6

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(leastParallel, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	harness.Main(m)
}
