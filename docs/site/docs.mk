# The documentation's part of the Makefile at the root.
.PHONY: docs serve-docs

mkdocs = NO_MKDOCS_2_WARNING=1 bin/mkdocs/bin/mkdocs

# Builds the site into out/site. A broken link fails it.
docs: bin/mkdocs/installed
	$(mkdocs) build --strict

serve-docs: bin/mkdocs/installed
	$(mkdocs) serve

bin/mkdocs/installed: docs/site/requirements.txt
	$(PYTHON) -m venv --clear bin/mkdocs
	bin/mkdocs/bin/pip install --quiet --no-deps -r $<
	touch $@
