version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=quarry.example/quarry
  - local: protoc-gen-go-grpc
    out: .
    opt: module=quarry.example/quarry
