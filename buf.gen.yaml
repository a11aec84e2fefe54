version: v2
inputs:
  - directory: proto
plugins:
  - local: protoc-gen-go
    out: sdk
    opt: module=quarry.example/quarry
  - local: protoc-gen-go-grpc
    out: sdk
    opt: module=quarry.example/quarry
  # The HTTP routes stand apart, so that users of the API do not depend on grpc-gateway.
  - local: [go, tool, protoc-gen-grpc-gateway]
    out: internal/ops/admin
    opt:
      - module=quarry.example/quarry/api
      - standalone=true
      - grpc_api_configuration=proto/http.yaml
