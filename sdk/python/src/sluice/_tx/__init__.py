"""The `tx` that a workflow's code is given, which enforces docs/contract.md."""
