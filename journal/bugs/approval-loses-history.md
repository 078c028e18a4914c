# With an approval, a submitted agent's history was never stored

## How it showed

A submitted agent paid an invoice with a tool that needs approval. The yes committed it, but its thread stayed empty, so the next message made it pay again. Its streamed text stayed retracted.

## Cause

The workflow leaves its worker when it asks for approval, and the yes committed it with no worker. So nobody ran `after_commit`.

## Fix

A submitted run that has an `after_commit` or a stream sets `CommitRequest.needs_worker`. The gateway then has the log send the seal back after the yes, by the rule that already exists for reads
that must be repeated. A worker runs the function again from its recorded steps, commits under the same yes, and stores the history. The log's rules are unchanged.

## Tests

`repro.TestApprovalLosesHistory`, in Python and TypeScript. Go has no such hook.

## Cost

Such a workflow needs a worker after the yes, and one more run. If its effects come out differently, the person is asked again. The API has one new field, which an older gateway ignores.

## The attempt to break it

An async Python workflow, and a TypeScript one that registers its hook inside a step, were run through an approval. Each called its hook once. Text that a program's own step streamed was retracted and not sent again: see [stream-opened-in-a-step](stream-opened-in-a-step.md). Restarts and changes of leader were not tried.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
