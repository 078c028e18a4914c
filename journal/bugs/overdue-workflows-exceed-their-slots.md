# overdue-workflows-exceed-their-slots: overdue workflows exceed a worker's slots

**Open.** Found by a model that tested the clients and connectors from outside.

## How it showed

With `workflow_slots=2`, plain Python workflows blocked past their timeout. After 4 s, 10 ran at once.

## Promise

N36.

## Cause

Not traced. By reading, a deadline seems to free the slot while its thread runs, and _worker/server.py keeps asking for all slots.

## Tests

The script is internal/lab/repro/scripts/clients/overdue_workflows_exceed_their_slots.py.
