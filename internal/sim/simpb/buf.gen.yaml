# Paths are from the repository's root.
version: v2
inputs:
  - directory: internal/sim/proto
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=quarry.example/quarry/server
  - local: protoc-gen-go-grpc
    out: .
    opt: module=quarry.example/quarry/server
