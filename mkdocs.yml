# `make docs` builds this site into out/site, and `make serve-docs` serves it.
site_name: Sluice
site_dir: out/site
use_directory_urls: false
exclude_docs: |
  /site/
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
  - pymdownx.superfences:
      custom_fences:
        - { name: mermaid, class: mermaid, format: !!python/name:pymdownx.superfences.fence_code_format "" }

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
      - Outlive a worker: durable.md
      - Last for days: stages.md
      - Write a report: reports.md
      - Schedules and fair turns: scheduling.md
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
      - Audits: audit.md
      - Glossary: glossary.md
  - Protocol:
      - Architecture: architecture.md
      - The protocol: protocol/README.md
      - Five runs: protocol/runs.md
      - The state: protocol/state.md
      - The commands: protocol/commands.md
      - Reads and validation: protocol/reads.md
      - Reversible calls: protocol/reversible.md
      - Accounts: protocol/accounts.md
      - Delivery: protocol/delivery.md
      - Holds that expire: protocol/holds.md
      - Approvals: protocol/approvals.md
      - Deciders: protocol/deciders.md
      - Several databases: protocol/databases.md
      - How gateways treat services: protocol/drivers.md
      - Promises: protocol/promises.md
      - Chains: protocol/chains.md
      - Blind writes: protocol/blind-writes.md
      - Embedded records and searches: protocol/searches.md
      - Snapshots: protocol/snapshots.md
      - Hosted functions: protocol/functions.md
      - Submitted workflows: protocol/submissions.md
      - Timers, stages and schedules: protocol/stages.md
      - Short cuts: protocol/short-cuts.md
      - The SDKs: protocol/sdks.md
      - Progress: protocol/progress.md
      - The orderer and its homes: protocol/homes.md
      - Why the promises hold: protocol/proof.md
      - Operators' slips: protocol/slips.md
      - What an operator's commands check: protocol/operators.md
      - Nodes under pressure: protocol/nodes.md
      - A map of the code: protocol/code.md
      - What differs at level 5: protocol/level5.md
      - The protocol's terms: protocol/terms.md
      - Design journal: repository/journal/README.md
      - Contributing: repository/CONTRIBUTING.md
