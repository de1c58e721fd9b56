version: "2"
linters:
  default: standard
  enable: [bodyclose, errorlint, misspell, revive, unconvert]
  settings:
    misspell:
      locale: UK
      mode: restricted
  exclusions:
    generated: disable
    presets: [std-error-handling]
    paths: [/gen_]
formatters:
  enable: [gofmt]
  exclusions:
    paths: [/gen_]
