# `make docs` builds this site into out/site, and `make serve-docs` serves it.
site_name: Sluice
site_dir: out/site
use_directory_urls: false
exclude_docs: |
  /site/
  /protocol/
  *.go
  *.py
hooks: [docs/site/repository.py]

theme:
  name: material
  font: false
  features: [navigation.sections, navigation.footer, content.code.copy, search.highlight]

validation:
  omitted_files: warn
  unrecognized_links: warn
  anchors: warn

markdown_extensions:
  - tables
  - mdx_truly_sane_lists # nested lists indented by two spaces, as Git hosts read them
  - toc:
      permalink: true
      slugify: !!python/object/apply:pymdownx.slugs.slugify { kwds: { case: lower } }
  - pymdownx.highlight
  - pymdownx.superfences

nav:
  - Start:
      - Overview: README.md
      - Tutorial: tutorial.md
      - Guarantees: guarantees.md
      - Performance and sizing: performance.md
      - DBOS, Restate and Temporal: comparison.md
  - Write workflows:
      - The contract: contract.md
      - Keep records: records.md
      - Make tools of your functions: functions.md
      - Bring your SQLAlchemy code: sqlalchemy.md
      - Use an agent framework: frameworks.md
      - Submit and schedule: durable.md
      - Last for days: stages.md
      - Write a report: reports.md
      - Test your workflows: testing.md
      - Connect a service: services.md
      - Serve MCP clients: mcp.md
      - Wait less: waiting.md
  - Run a cluster:
      - Install: install.md
      - Deploy with Compose or Helm: deploy.md
      - Operate: operations.md
      - Watch: watching.md
      - Runbooks: runbooks.md
      - Measure and check: bench.md
  - Reference:
      - Python SDK: python.md
      - TypeScript SDK: typescript.md
      - Go SDK: go.md
      - Configuration: configuration.md
      - Errors: errors.md
      - HTTP and gRPC API: repository/api/sluice.proto.md
      - The guarantees in detail: conditions.md
      - Architecture: architecture.md
      - Glossary: glossary.md
