// Package proto holds the definitions of Quarry's API, from which sdk/api/quarryv1 and the HTTP
// routes are generated. The simulator's own protocol is generated with them.
package proto

//go:generate sh -c "cd .. && buf generate && buf generate --template internal/sim/simpb/buf.gen.yaml"
