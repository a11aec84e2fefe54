// Package raftsim runs, in its tests, whole clusters of package core with
// the real replicated state, tree and index, on one goroutine with a simulated
// clock, network and disks. A seed decides everything, so a failure replays:
//
//	go test ./internal/consensus/raftsim -run Seeds -first 1234 -seeds 1 -trace
package raftsim
