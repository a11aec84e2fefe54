# The HTTP/JSON routes, for grpc-gateway. Only reads belong here: a feed server's HTTP port calls
# them with its own certificate.
type: google.api.Service
config_version: 3
http:
  rules:
    - selector: quarry.v1.ClusterService.Status
      get: /v1/status
    - selector: quarry.v1.MapService.Lookup
      post: /v1/lookup
      body: "*"
    - selector: quarry.v1.MapService.Scan
      get: /v1/scan
      additional_bindings: [{post: /v1/scan, body: "*"}]
    - selector: quarry.v1.MapService.Watch
      get: /v1/watch
    - selector: quarry.v1.MapService.Size
      get: /v1/size
      additional_bindings: [{post: /v1/size, body: "*"}]
    - selector: quarry.v1.MapService.Sizes
      post: /v1/sizes
      body: "*"
    - selector: quarry.v1.MapService.Cut
      get: /v1/cut
      additional_bindings: [{post: /v1/cut, body: "*"}]
    - selector: quarry.v1.MapService.ListStores
      get: /v1/stores
    - selector: quarry.v1.MapService.StoreTotals
      get: /v1/store-totals
    - selector: quarry.v1.MapService.ListTenants
      get: /v1/tenants
      additional_bindings: [{post: /v1/tenants, body: "*"}]
    - selector: quarry.v1.StoreService.ListOrders
      get: /v1/orders
    - selector: quarry.v1.MonitorService.GetLoad
      get: /v1/load
    - selector: quarry.v1.MonitorService.GetHeat
      get: /v1/heat
      additional_bindings: [{post: /v1/heat, body: "*"}]
    - selector: quarry.v1.MonitorService.GetRisk
      get: /v1/risk
    - selector: quarry.v1.StoreService.GetPlacement
      get: /v1/placement
    - selector: quarry.v1.StoreService.ListPlanners
      get: /v1/planners
    - selector: quarry.v1.FeedRegistryService.ListFeedServers
      get: /v1/feed-servers
    - selector: quarry.v1.FeedRegistryService.ListSubscriptions
      get: /v1/subscriptions
    - selector: quarry.v1.FeedRegistryService.GetRetention
      get: /v1/retention
    - selector: quarry.v1.FeedService.FeedStatus
      get: /v1/feed-status
    - selector: quarry.v1.FeedService.Lag
      get: /v1/lag
