# The vector kernels need this toolchain, which go fetches by itself.
VECTOR := GOTOOLCHAIN=go1.27.3 GOEXPERIMENT=simd
GO := $(VECTOR) go
export CGO_ENABLED := 0

LINTER := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
LINT := .tools/golangci-lint
RELEASE := $(shell sed -n 's/^const Release = "\(.*\)"/\1/p' internal/api/provenance.go)
PYTHON := $(or $(CHIRPDB_PYTHON),python3)

# The only packages whose files depend on the toolchain or the processor.
KERNELS := ./internal/dsp/fft/... ./internal/dsp/bank/...

# For a build that is used once. Libraries compile a quarter sooner unoptimised; a later -gcflags exempts some packages.
UNOPTIMISED := -gcflags='all=-N -l -dwarf=false'
QUICK := $(UNOPTIMISED) -gcflags='./...=-dwarf=false'

.PHONY: build install demo test repeat sim sim-daily sim-program guards lint lint-python model model-long race portable stored dist dist-python

build:
	$(GO) build -o bin/chirpdb ./cmd/chirpdb

install:
	$(GO) install ./cmd/chirpdb

demo: build
	sh scripts/demo.sh

# Every test, from one queue. Those that need Python run if $CHIRPDB_PYTHON names an interpreter with the packages in .ci/python.txt.
# ALSO names further checks for the same queue, and ONLY is a regular expression for the tests' packages and names.
QUEUE = $(GO) run ./scripts/queue -run '$(ONLY)' $(if $(RECORD),-record)
test: build
	$(QUEUE) tests $(ALSO)

race:
	$(QUEUE) race

# Runs each test that is new or changed SINCE a commit many TIMES, or with no SINCE each that ONLY matches.
# 150 runs show a failure of one in fifty 19 times in 20. ALSO=race adds the race build.
TIMES ?= 150
repeat: build
	$(if $(SINCE)$(ONLY),,$(error give SINCE=COMMIT or ONLY=REGEXP))
	$(QUEUE) -since '$(SINCE)' -times $(TIMES) tests $(ALSO)

# Every fault at one step of each name in every scenario, and then drawn faults, in SHARDS processes.
# MOST takes more steps of each name, and SEED other clients, delays and steps.
SHARDS ?= $(shell getconf _NPROCESSORS_ONLN)
MOST ?= 1
SEED ?= 1
SIMULATE = seq 0 $$(($(SHARDS) - 1)) | xargs -P$(SHARDS) -I{} bin/sim.test -seed $(SEED) -shard {}/$(SHARDS)
sim: sim-program
	$(SIMULATE) -test.run TestScenarios -most $(MOST) -drawn 20

# Every distinct step and fault, each in two of the scenarios that have that step. SEED chooses other scenarios too.
sim-daily: sim-program
	rm -rf bin/steps && mkdir bin/steps
	$(SIMULATE) -test.run TestListSteps -lists bin/steps
	$(SIMULATE) -test.run TestEachStepAndFaultTwice -lists bin/steps

sim-program:
	$(GO) test -vet=off -c -o bin/sim.test ./faults/sim

# Removes each safety guard in turn, and fails if its test still passes. ONLY is a regular expression for their names.
guards:
	$(GO) run ./scripts/guards '$(ONLY)'

# The linter includes go vet.
lint: $(LINT)
	GOGC=400 $(VECTOR) $(LINT) run --allow-parallel-runners

$(LINT):
	GOBIN=$(CURDIR)/.tools $(GO) install $(UNOPTIMISED) -gcflags=std=-dwarf=false -ldflags=-s $(LINTER)

lint-python:
	$(PYTHON) -m ruff check
	$(PYTHON) -m ruff format --diff python bench/many
	$(PYTHON) -m mypy --config-file python/pyproject.toml python/src
	$(PYTHON) -m mypy --strict bench/many

# Searches of the catalog's model. They need spin and gcc.
MODELS := internal/cluster/recovery/model/catalog.pml internal/cluster/host/model/founding.pml internal/storage/rewrite/model/seal.pml internal/storage/rewrite/model/list/list.pml
model:
	for m in $(MODELS); do grep '^[a-z]' $${m%/*}/quick.txt | QUICK=1 xargs -L1 -P2 scripts/spin.sh $$m || exit; done

model-long:
	for m in $(MODELS); do grep '^[a-z]' $${m%/*}/long.txt | COMPACT=1 xargs -L1 -P2 scripts/spin.sh $$m || exit; done

# Everything is type-checked with the oldest Go that we support, and for arm64. The scalar kernels, which are all
# that the old Go runs differently, are built and tested with it.
portable:
	$(GO) build -o .tools/typecheck ./scripts/typecheck
	.tools/typecheck amd64 arm64
	$(VECTOR) .tools/typecheck arm64
	go vet $(QUICK) $(KERNELS)
	go test $(QUICK) -vet=off -timeout 10m $(KERNELS)

# Adds this release to the stored clusters that every later one must open.
stored:
	$(GO) test -count=1 -timeout 10m ./cmd/chirpdb -run TestStoredClusters -store

# The archives need only Go and tar. With $CHIRPDB_PYTHON, there is a wheel too.
dist: dist-amd64 dist-arm64 dist-python
	cd dist && sha256sum chirpdb-$(RELEASE)[.-]* >SHA256SUMS

dist-%: NAME = chirpdb-$(RELEASE)-linux-$*
dist-%:
	rm -rf dist/$(NAME)
	GOOS=linux GOARCH=$* $(GO) build -trimpath -ldflags=-s -o dist/$(NAME)/chirpdb ./cmd/chirpdb
	cp -r LICENSE $(wildcard README.md CHANGELOG.md) docs monitoring dist/$(NAME)
	tar -C dist --owner=0 --group=0 --remove-files -czf dist/$(NAME).tar.gz $(NAME)

dist-python:
	mkdir -p dist
	tar --owner=0 --group=0 --dereference --exclude=__pycache__ --exclude='*.egg-info' \
		-czf dist/chirpdb-$(RELEASE)-python.tar.gz python/pyproject.toml python/LICENSE python/src
ifdef CHIRPDB_PYTHON
	$(PYTHON) -m pip wheel -q --no-deps --no-build-isolation --wheel-dir dist dist/chirpdb-$(RELEASE)-python.tar.gz
endif
