"""The trials of docs/stages.md. They have workers, a service and rules of their own, and one record: harness.jsonl."""
