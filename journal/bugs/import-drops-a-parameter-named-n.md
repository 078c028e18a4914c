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

## The attempt to break it

A tester of recent fixes tried it, and compared it with dda6b0bf. Merge keys, comments and dates were drafted as before. But a document that has one of those words is written out again, which brought new faults. It was rejected as invalid if a block of text in a list's item began with a blank line or with spaces. An empty `default` in braces became an empty string, a folded text gained a blank line, and `enum: [yes, no]` became strings under `type: [boolean, "null"]`. The fix is narrowly better than its bug, since the worst of these is a visible error and not a wrong request.
