// Package quarryv1 is Quarry's gRPC API, generated from the files in proto/quarry/v1. Go programs
// usually want package client instead, which adds leader discovery, batching and retries.
package quarryv1
