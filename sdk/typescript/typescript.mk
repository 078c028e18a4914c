# The TypeScript SDK. Included by the Makefile.
.PHONY: typescript lint-typescript generate-typescript

prerequisites: typescript
lint: lint-typescript
generate: generate-typescript

typescript: sdk/typescript/node_modules/.package-lock.json
	cd sdk/typescript && npm run --silent build

sdk/typescript/node_modules/.package-lock.json: sdk/typescript/package-lock.json
	cd sdk/typescript && npm ci --ignore-scripts --loglevel error

lint-typescript: sdk/typescript/node_modules/.package-lock.json
	cd sdk/typescript && npm run --silent lint
	sdk/typescript/node_modules/.bin/oxlint --deny-warnings $$(git ls-files '*.js' '*.mjs' '*.ts' ':!sdk/typescript')

generate-typescript: bin/buf sdk/typescript/node_modules/.package-lock.json
	bin/buf generate --template sdk/typescript/buf.gen.yaml --output $(GENERATED)
