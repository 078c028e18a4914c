# go-vulnerabilities: a build could use a Go with known vulnerabilities

## How it showed

`make vulnerabilities` listed 14 findings in the standard library of Go 1.26.8.

## Cause

`go.mod` accepted any Go from 1.26.0.

## Fix

`go.mod` names the toolchain 1.26.10, which is the newest that those findings name as their fix. The `go` command fetches it unless `GOTOOLCHAIN=local` is set.

## Tests

`make vulnerabilities` reports on the Go that builds. It has not been run with 1.26.10: CI sets `GOTOOLCHAIN=local`, and still reports the findings of its own Go.

## Cost

A first build may download a toolchain.

## Who found it

A developer found it, while fixing or attacking related code.
