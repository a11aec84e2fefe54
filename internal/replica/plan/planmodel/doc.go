// Package planmodel has only tests. They check the rules of ownership in docs/store-rules.md by visiting every state of small clusters, in
// which plans come from package plan itself. Each rule is also taken out, which must give a counterexample.
//
//	go test ./internal/replica/plan/planmodel -v            prints the counterexamples
//	go test ./internal/replica/plan/planmodel -deep -timeout 1h    adds larger clusters, in about 9 GiB with GOMEMLIMIT=8GiB
//
// Raft, and the fencing of a store's earlier process, are taken as given.
package planmodel
