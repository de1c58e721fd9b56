# The vector kernels need this toolchain, which go fetches by itself.
GO := GOTOOLCHAIN=go1.27.3 GOEXPERIMENT=simd go
LINTER := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
LINT := .tools/golangci-lint

.PHONY: build demo test lint

build:
	CGO_ENABLED=0 $(GO) build -trimpath -o bin/chirpdb ./cmd/chirpdb

demo: build
	sh scripts/demo.sh

test:
	$(GO) test ./...

lint: $(LINT)
	$(GO) vet ./...
	GOTOOLCHAIN=go1.27.3 GOEXPERIMENT=simd $(LINT) run

$(LINT):
	GOBIN=$(CURDIR)/.tools $(GO) install $(LINTER)
