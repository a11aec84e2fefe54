// Package simpb is the protocol of simulated stores and the records on their disks, generated from
// the files in internal/sim/proto.
package simpb
