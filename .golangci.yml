version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, gocritic, misspell, nolintlint, unconvert, usestdlibvars]
  exclusions:
    presets: [std-error-handling]
    rules:
      # Released data is compressed with S2, so the package stays although it has a successor.
      - linters: [staticcheck]
        text: S2 is superseded
  settings:
    depguard:
      # Imports point down the package list in docs/develop/contributing.md.
      rules:
        api:
          files: ["**/internal/api/**", "!$test"]
          deny:
            - pkg: github.com/beacon-ledger/lamina/internal/bench
            - pkg: github.com/beacon-ledger/lamina/internal/store
        table:
          files: ["**/internal/table/**", "!$test"]
          deny:
            - pkg: github.com/beacon-ledger/lamina/internal/api
            - pkg: github.com/beacon-ledger/lamina/internal/bench
            - pkg: github.com/beacon-ledger/lamina/internal/store
            - pkg: github.com/beacon-ledger/lamina/internal/kv/fdb
        pure:
          files: ["**/internal/expr/**", "**/internal/item/**", "**/internal/keys/**", "!$test"]
          deny:
            - pkg: github.com/beacon-ledger/lamina/internal/api
            - pkg: github.com/beacon-ledger/lamina/internal/table
            - pkg: github.com/beacon-ledger/lamina/internal/store
            - pkg: github.com/beacon-ledger/lamina/internal/rpc
        store:
          files: ["**/internal/store/**", "**/internal/kv/**", "**/internal/rpc/**", "!$test"]
          deny:
            - pkg: github.com/beacon-ledger/lamina/internal/api
            - pkg: github.com/beacon-ledger/lamina/internal/table
            - pkg: github.com/beacon-ledger/lamina/internal/expr
            - pkg: github.com/beacon-ledger/lamina/internal/item
            - pkg: github.com/beacon-ledger/lamina/internal/keys
    forbidigo:
      forbid:
        - pattern: \.EstimateDiskUsage(ByBackingType)?$
          msg: in Pebble 2.1.7 it has a data race with compactions
    gocritic:
      disable-all: true
      enabled-checks: [initClause, ruleguard]
      settings:
        ruleguard:
          rules: ${base-path}/test/lint/rules.go
          failOn: all
formatters:
  enable: [gofmt]
