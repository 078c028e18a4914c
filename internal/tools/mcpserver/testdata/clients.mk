# The official MCP clients and conformance suite. Included by the Makefile.
.PHONY: mcp-clients mcp-node mcp-python

mcp_clients = internal/tools/mcpserver/testdata

prerequisites: mcp-clients

mcp-clients: mcp-node mcp-python
mcp-node: $(mcp_clients)/node_modules/.package-lock.json
mcp-python: $(mcp_clients)/.venv/installed

$(mcp_clients)/node_modules/.package-lock.json: $(mcp_clients)/package-lock.json
	cd $(mcp_clients) && npm ci --ignore-scripts --loglevel error

$(mcp_clients)/.venv/installed: $(mcp_clients)/requirements.txt
	python3 -m venv --clear $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check --requirement $<
	touch $@
