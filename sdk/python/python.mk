# The Python SDK's part of the Makefile at the root. It needs Python 3.11 or later.
.PHONY: python test-python lint-python generate-python

PYTHON ?= python3
venv = sdk/python/.venv
all_python = --config ruff.toml --no-cache --force-exclude $$(git ls-files '*.py')

lint: lint-python
generate: generate-python

# Installs the SDK where the tests with the tag `python` find it.
python: $(venv)/installed
	SLUICE_SDK_ONLY=1 $(venv)/bin/pip install --quiet --no-deps --no-build-isolation --force-reinstall ./sdk/python

test-python: lint-python
	@go run ./internal/lab/ci sdk guides -run '^TestPython' $(ARGS)

lint-python: $(venv)/installed
	$(venv)/bin/ruff format --check $(all_python)
	$(venv)/bin/ruff check $(all_python)
	$(venv)/bin/mypy --config-file sdk/python/pyproject.toml --cache-dir $(venv)/mypy sdk/python/src sdk/python/hatch_build.py sdk/python/tests/typed.py

$(venv)/installed: sdk/python/requirements-test.txt
	$(PYTHON) -m venv --clear $(venv)
	$(venv)/bin/pip install --quiet --no-deps -r $<
	touch $@

# An old generator, since what it writes needs a protobuf runtime at least as new as itself.
generate-python:
	$(PYTHON) -m venv bin/protoc-python
	bin/protoc-python/bin/pip install --quiet grpcio-tools==1.66.2
	mkdir -p $(GENERATED)/sdk/python/src/sluice
	bin/protoc-python/bin/python -m grpc_tools.protoc -Iapi --python_out=$(GENERATED)/sdk/python/src/sluice --pyi_out=$(GENERATED)/sdk/python/src/sluice sluice.proto
