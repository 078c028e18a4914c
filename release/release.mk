# The release's part of the Makefile at the root: see docs/install.md.
.PHONY: release

version = $(shell sed -n 's/^const version = "\(.*\)"/\1/p' cmd/sluice/version.go)

release: bin/goreleaser bin/helm typescript vulnerabilities
	go -C release build -o ../bin/release .
	bin/release licences ./cmd/sluice > bin/THIRD-PARTY-LICENCES.txt
	VERSION=$(version) COMMIT=$$(git rev-parse --short HEAD) bin/goreleaser release --snapshot --clean
	release/package.sh $(version)
	release/check.sh $(version)

bin/goreleaser:
	$(install) github.com/goreleaser/goreleaser/v2@v2.17.0

bin/helm:
	$(install) helm.sh/helm/v4/cmd/helm@v4.3.2
