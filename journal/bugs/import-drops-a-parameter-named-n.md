# import-drops-a-parameter-named-n: a parameter named `n` was drafted with no name

## How it showed

A tester of recent fixes found it. A YAML document had a query parameter with `name: n`, and the drafted tool asked its service for `/n?=5`.
An operation with `servers: [{url: /v1}]` was also left out as another server's, though the service's URL ended in `/v1`.

## Cause

The decoder reads YAML 1.1, in which `y`, `n`, `yes`, `no`, `on` and `off` are booleans. The fix of [import-ignores-parameter-style](import-ignores-parameter-style.md) compared a relative URL with a full one.

## Fix

The importer quotes those words before it decodes the document, except where OpenAPI expects a boolean, as in `required: yes`. A server's URL that starts with a slash is resolved against the service's.

## Tests

`TestAWordThatWasOnceABooleanIsDraftedAsIfItWereQuoted` in internal/catalog/importer.

## Cost

The program links a second YAML library, `go.yaml.in/yaml/v3`. Import a document again if it has such a word.
