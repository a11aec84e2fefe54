version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - durationcheck
    - errname
    - errorlint
    - gocognit
    - gocritic
    - godox
    - intrange
    - makezero
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    gocognit:
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
    usetesting:
      context-background: false
  exclusions:
    generated: strict
    presets:
      - std-error-handling
    paths:
      - node_modules
    rules:
      # Reasons read as words, as in refusal.Invalid.Because(...).
      - path: sdk/internal/transport/refusal/
        linters: [errname]
      - path: _test\.go|test/harness/
        linters: [gocognit, unparam]
      - path: test/harness/
        linters: [revive]
        text: "^exported:"
      # The cases of open bugs are kept as they were first shown.
      - path: test/known/.*_test\.go
        linters: [bodyclose, errcheck, errorlint, revive, staticcheck, unused, usestdlibvars, usetesting]

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - quarry.example/quarry

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
