version: v2
inputs:
  - directory: ../../proto
    paths:
      - ../../proto/quarry/v1/cluster.proto
      - ../../proto/quarry/v1/feed.proto
      - ../../proto/quarry/v1/feed_registry.proto
      - ../../proto/quarry/v1/map.proto
      - ../../proto/quarry/v1/region.proto
plugins:
  - local: protoc-gen-es
    out: gen
    opt: [target=ts, import_extension=js]
