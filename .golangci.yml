version: "2"
linters:
  default: standard
  enable: [bodyclose, errorlint, forbidigo, misspell, revive, unconvert]
  settings:
    forbidigo:
      forbid:
        - pattern: ^time\.Now$
          msg: measure intervals from monotonic.Now, which no wrong clock spoils
    misspell:
      locale: UK
      mode: restricted
  exclusions:
    generated: disable
    presets: [std-error-handling]
    paths: [/gen_]
    rules:
      - {linters: [forbidigo], path-except: ^internal/}
      - {linters: [forbidigo], path: '_test\.go|test/|/monotonic/'}
      - {linters: [forbidigo], source: 'time\.Now(\(\)\.UTC|[^(])'} # a time of day
formatters:
  enable: [gofmt]
  exclusions:
    paths: [/gen_]
