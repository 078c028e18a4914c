version: v2
inputs:
  - directory: .
    paths: [api, internal/transport/wire]
plugins:
  - local: bin/protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: bin/protoc-gen-go-grpc
    out: .
    opt: paths=source_relative
  - local: bin/protoc-gen-go-vtproto
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal+size]
  - local: [go, run, ./internal/transport/wire/usual]
    out: .
    strategy: all
