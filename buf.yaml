version: v2
modules:
  - path: proto
  - path: internal/sim/proto
lint:
  use: [STANDARD]
  # A call and its streaming twin share their messages.
  except: [RPC_REQUEST_RESPONSE_UNIQUE, RPC_REQUEST_STANDARD_NAME, RPC_RESPONSE_STANDARD_NAME]
