# `make test` is all that CI runs.
.PHONY: build test test-stalls test-repro test-full-load outside prerequisites postgres chromium spin lint generate peers mutants fuzz generated vulnerabilities

install = GOBIN=$(CURDIR)/bin go install

build:
	go build -o bin/sluice ./cmd/sluice

# Tests with the tag `integration` need what `make prerequisites` installs. Plain `go test ./...` leaves them out.
test: lint generated vulnerabilities prerequisites
	go test -race -tags integration -timeout 30m ./...
	go -C peers test ./...
	$(MAKE) --no-print-directory fuzz FUZZTIME=300x

# The tests of bugs that need real processes: see internal/lab/repro.
test: test-repro
test-repro: postgres sdk/python/.venv/installed typescript
	go vet -tags repro ./internal/lab/repro
	go test -count 1 -timeout 30m -tags repro -parallel $$(( $$(getconf _NPROCESSORS_ONLN) / 4 + 1 )) ./internal/lab/repro -skip PostgresBacklog $(ARGS)

# Tidewater's full load on PostgreSQL. It measures a wait, so it needs an idle machine of 32 cores, and is not part of `make test`.
test-full-load: postgres sdk/python/.venv/installed typescript
	go test -count 1 -timeout 30m -tags repro ./internal/lab/repro -run PostgresBacklog

# The tests that bound how long large work holds others up. They are left out under the race detector, and run one at a time.
test: test-stalls
test-stalls:
	go test -count 1 -parallel 1 ./internal/node -run "^($$(sed -n 's/^func \(Test[A-Za-z0-9]*\).*/\1/p' $$(grep -l '^//go:build !race' internal/node/*_test.go) | paste -sd '|' -))$$" $(ARGS)

# Checks the promises from outside, while real nodes fail under load: see internal/lab/outside/README.md. For example,
# make outside ARGS="--trials chaos expiry --minutes 1"
outside: build postgres sdk/python/.venv/installed typescript
	python3 internal/lab/outside/run.py $(ARGS)

prerequisites: postgres chromium spin examples/memory/node_modules

examples/memory/node_modules: examples/memory/package-lock.json
	cd examples/memory && npm ci --no-audit --no-fund --ignore-scripts
	touch $@

postgres:
	internal/gateway/driver/pgdriver/pgtest/postgres.sh install

# The console's tests take Chromium or Chrome from the PATH, or Chrome from /Applications.
chromium:
	@command -v chromium || command -v chromium-browser || command -v google-chrome || test -d '/Applications/Google Chrome.app' || { \
		sudo=$$([ "$$(id -u)" = 0 ] || echo sudo); $$sudo apt-get update -qq && \
		$$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends chromium fonts-dejavu-core; }

# The models of the protocol need Spin, which generates C: see models/README.md.
spin:
	@command -v spin && command -v gcc || { \
		sudo=$$([ "$$(id -u)" = 0 ] || echo sudo); $$sudo apt-get update -qq && \
		$$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends spin gcc libc6-dev; }

# Breaks the system on purpose, and fails unless a test notices: see journal/mutants.md. For example,
# make mutants ARGS="-only no-fsync,gate-skipped", or ARGS=-quick
mutants:
	go run ./internal/lab/mutants $(ARGS)

FUZZTIME = 60s

fuzz:
	@git grep -o '^func Fuzz[A-Za-z]*' -- '*_test.go' | { failed=; while IFS=': ' read -r file _ target; do \
		echo "$$file: $$target"; \
		go test "./$${file%/*}" -run '^$$' -fuzz "^$$target\$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 1s $(ARGS) || failed=1; \
	done; test -z "$$failed"; }

lint: bin/staticcheck
	@unformatted=$$(git ls-files '*.go' | xargs gofmt -l); test -z "$$unformatted" || { echo "not formatted: $$unformatted"; exit 1; }
	go vet -tags integration ./...
	bin/staticcheck -tags integration ./...

# Fails if a .proto file was changed, and what is generated from it was not.
generated:
	@sum() { git ls-files '*.pb.go' '*sluice_pb*' | xargs shasum; }; before=$$(sum); \
	$(MAKE) --no-print-directory --silent generate && { test "$$before" = "$$(sum)" || { echo "make generate has changed files"; exit 1; }; }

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

generate: bin/buf
	bin/buf generate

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
