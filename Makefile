# `make test` is all that CI runs.
.PHONY: build compile-releases compile-steppable test quick same-traces same-rules shake soak test-full-load test-slow-stories outside prerequisites postgres chromium spin shellcheck
.PHONY: lint lint-go lint-shell generate generated vulnerabilities peers mutants fuzz fuzz-fixed

install = GOBIN=$(CURDIR)/bin go install
debian = sudo=$$([ "$$(id -u)" = 0 ] || echo sudo); $$sudo apt-get update -qq && \
	$$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends

build:
	go build -o bin/sluice ./cmd/sluice

# Installs what it needs, and runs the stages of internal/lab/ci/stages.go side by side.
test:
	@go run ./internal/lab/ci $(ARGS)

# One stage. For example, make test-repro ARGS="-v -run ClockStep"
test-%:
	@go run ./internal/lab/ci $* $(ARGS)

# Fills Go's cache for the checks that build the last release, so that compiling does not use up their time.
compile-releases:
	source=$$(mktemp -d); git archive 0693ddee | tar -x -C $$source && go -C $$source build -trimpath -buildvcs=false ./cmd/sluice; \
	status=$$?; rm -rf $$source; exit $$status

# Likewise for the checks that step a node's clock. They change Go's package time, so all that imports it is compiled again.
compile-steppable:
	into=$$(mktemp -d); PYTHONPATH=internal/lab/repro/scripts python3 -B -c "import rig; rig.build_with_steppable_clock('.', '$$into')"; \
	status=$$?; rm -rf $$into; exit $$status

# Judges a change to the protocol within a minute, and needs only Go.
quick:
	@$(MAKE) --silent --keep-going -j3 quick-scripts quick-seeds quick-parts
quick-scripts:
	go test -vet=off ./internal/txn -run '^TestScripts'
quick-seeds:
	go test -vet=off ./internal/lab/sim -run '^TestFixedSeeds$$'
quick-parts:
	go test -vet=off ./internal/replica/... ./internal/gateway ./internal/gateway/run ./internal/gateway/relay ./internal/catalog

# Shows that a refactoring has changed no decision of the simulator. For example, make same-traces BASE=main
same-traces:
	@internal/lab/sim/same-traces.sh "$(BASE)" $(SEEDS)

# Shows that a log of the last release's level gives the same replies and rows as it does in that release.
same-rules:
	go run ./internal/lab/samerules $(if $(SEEDS),-seeds $(SEEDS))

# Runs each Go test that differs from main's 20 times, crowded and frozen, as a test that fails now and then would otherwise block a merge.
shake:
	@python3 internal/lab/ci/shake.py $(ARGS)

# Plays the random tests with fresh seeds, where `make test` has fixed ones. A failure says how to pin it.
ROUNDS = 10
soak:
	SLUICE_SOAK=1 go test -count $(ROUNDS) -timeout 0 $(call packages_with,-F seeds.Run) -run '^($(seeded_tests))$$'
	go test -count $(ROUNDS) -timeout 0 $(call packages_with,pgregory.net/rapid)
	@$(MAKE) --no-print-directory fuzz

seeded_tests = $(shell git grep -hpF seeds.Run -- '*_test.go' | grep -oE 'Test[A-Z][A-Za-z0-9]*' | paste -sd '|' -)
packages_with = $(addprefix ./,$(sort $(dir $(shell git grep -l $(1) -- '*.go'))))

# Tidewater's full load on PostgreSQL. It measures a wait, so it needs an idle machine of 32 cores, and is not part of `make test`.
test-full-load: postgres
	go test -count 1 -timeout 30m -tags repro,large ./internal/lab/repro -run PostgresBacklog

# The scripts that are slow or may have a race. Those of open bugs are expected to fail. Two need PostgreSQL 18, whose programs PG_BIN must name.
test-slow-stories: build postgres sdk/python/.venv/installed typescript
	go test -count 1 -timeout 120m -parallel 4 -tags repro,large ./internal/lab/repro/stories -run SlowStories

# Checks the promises from outside, while real nodes fail under load: see internal/lab/outside/README.md. For example,
# make outside ARGS="--trials chaos expiry --minutes 1"
outside: build postgres sdk/python/.venv/installed typescript
	python3 internal/lab/outside/run.py $(ARGS)

# Tests with the tag `integration` need these. Plain `go test ./...` leaves those tests out.
prerequisites: postgres chromium spin examples/memory/node_modules

examples/memory/node_modules: examples/memory/package-lock.json
	cd examples/memory && npm ci --no-audit --no-fund --ignore-scripts
	touch $@

postgres:
	internal/gateway/driver/pgdriver/pgtest/postgres.sh install

# The console's tests take Chromium or Chrome from the PATH, or Chrome from /Applications.
chromium:
	@command -v chromium || command -v chromium-browser || command -v google-chrome || test -d '/Applications/Google Chrome.app' || \
		{ $(debian) chromium fonts-dejavu-core; }

# The models of the protocol need Spin, which generates C: see models/README.md.
spin:
	@command -v spin && command -v gcc || { $(debian) spin gcc libc6-dev; }

shellcheck:
	@command -v shellcheck || { $(debian) shellcheck; }

# Breaks the system on purpose, and fails unless a test notices: see journal/mutants.md. For example,
# make mutants ARGS="-only no-fsync,gate-skipped", or ARGS=-quick
mutants:
	go run ./internal/lab/mutants $(ARGS)

FUZZTIME = 60s
FUZZERS = 1

fuzz:
	@git grep -o '^func Fuzz[A-Za-z]*' -- '*_test.go' | sed 's,/[^/]*:func,,' | sort -r | xargs -n 2 -P $(FUZZERS) \
		sh -c 'echo "$$0: $$1"; go test "./$$0" -run "^$$" -fuzz "^$$1$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 1s $(ARGS)'

# The same 300 inputs for each target every time: one worker, one seed, and no corpus of earlier runs.
fuzz-fixed:
	@corpus=$$(mktemp -d); trap 'rm -rf "$$corpus"' EXIT; GODEBUG=fuzzseed=1 $(MAKE) --no-print-directory fuzz \
		FUZZERS=3 FUZZTIME=300x ARGS="-vet=off -parallel 1 -test.fuzzcachedir=$$corpus/\$$\$$0"

lint: lint-go lint-shell

all_tags = -tags integration,python,repro,large

# The last lines check the files that are built only for other systems and processors.
lint-go: bin/staticcheck
	@unformatted=$$(git ls-files '*.go' | xargs gofmt -l); test -z "$$unformatted" || { echo "not formatted: $$unformatted"; exit 1; }
	for module in $(dir $(shell git ls-files '*go.mod')); do \
		(cd $$module && go vet $(all_tags) ./... && $(CURDIR)/bin/staticcheck $(all_tags) ./...) || exit 1; \
	done
	export GOOS=darwin GOARCH=arm64; go vet $(by_system) && bin/staticcheck $(by_system)
	export GOOS=windows GOARCH=386; go vet $(by_default) && bin/staticcheck $(by_default)

by_system = $(call packages_with,'^//go:build.*linux')
by_default = $(call packages_with,-E '^//go:build !(unix|amd64)')

lint-shell: shellcheck
	shellcheck $$(git grep -lE '^#!.*[/ ](ba)?sh$$' -- ':!*.md')

# Fails if a .proto file was changed, and what is generated from it was not. It changes no file, since others are compiling them.
generated:
	@fresh=$$(mktemp -d); trap 'rm -rf "$$fresh"' EXIT; $(MAKE) --no-print-directory --silent generate GENERATED=$$fresh && \
	for file in $$(cd $$fresh && find . -type f); do cmp $$file $$fresh/$$file || { echo "run make generate"; exit 1; }; done

# The database is a pinned Go module, so that this needs no other host and gives the same answer tomorrow. For today's:
# make vulnerabilities VULNDB=https://vuln.go.dev
# What is found in Go's own library is only reported, since it is the installed Go that must change, and not this repository.
VULNDB = file://$$(go mod download -json golang.org/x/vulndb@v0.0.0-20261105234957-e22db6528018 | sed -n 's/.*"Dir": "\(.*\)",/\1/p')/data/osv

vulnerabilities: bin/govulncheck
	@bin/govulncheck -db $(VULNDB) ./cmd/sluice ./client > bin/vulnerabilities.txt; case $$? in 0|3) ;; *) exit 1;; esac
	@! grep -B3 -A2 '^  Module:' bin/vulnerabilities.txt
	@grep -E '^Your code is affected|^No vulnerabilities' bin/vulnerabilities.txt && echo "The details are in bin/vulnerabilities.txt."

bin/govulncheck:
	$(install) golang.org/x/vuln/cmd/govulncheck@v1.10.0

GENERATED = .

generate: bin/buf
	bin/buf generate --output $(GENERATED)

bin/staticcheck:
	$(install) honnef.co/go/tools/cmd/staticcheck@v0.8.2

bin/buf:
	$(install) google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
	$(install) google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
	$(install) github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0
	$(install) github.com/bufbuild/buf/cmd/buf@v1.75.0

# Compares Sluice with DBOS and Restate: see peers/README.md. For example,
# make peers ARGS="--scale 0.33 --for 50s --repeats 3"
peers: build
	peers/install.sh
	go -C peers build -o ../bin/peers .
	bin/peers $(ARGS)

include sdk/python/python.mk
include sdk/typescript/typescript.mk internal/tools/mcpserver/testdata/clients.mk
include release/release.mk
include docs/site/docs.mk
