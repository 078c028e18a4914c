# Open bugs, by cause

Each cause has a line among [the README's known issues](../README.md#known-issues), which also link to a few single bugs. The worst come first.
Each bug has a test that is expected to fail while the bug is on this page. To close a bug, delete its line here. With a cause's last bug, delete its heading and its line in the README.

## Validators

- [validator-runs-again](bugs/validator-runs-again.md): a validator changes a committed call, or parks a repeated one

## Stopped replays

- [stopped-replay-lists-made-writes](bugs/stopped-replay-lists-made-writes.md): a stopped replay lists a charge that it has already made

## Foreign tables

- [caught-foreign-read-is-not-locked](bugs/caught-foreign-read-is-not-locked.md): a booking rests on a foreign table that a caught block has read

## Added arguments

- [dropped-argument-freezes-a-function](bugs/dropped-argument-freezes-a-function.md): an argument that no worker has any more stays listed
- [rollback-strands-a-refund](bugs/rollback-strands-a-refund.md): after a rollback, refunds wait for the withdrawn release

## Undeclared results

- [untyped-result-strands-a-refund](bugs/untyped-result-strands-a-refund.md): a TypeScript release that renames a member of an undeclared result is admitted
- [restart-strands-an-untyped-refund](bugs/restart-strands-an-untyped-refund.md): after a plain restart, a TypeScript undo cannot read an optional member

## Fractions

- [strict-checkpoint-makes-a-fraction-text](bugs/strict-checkpoint-makes-a-fraction-text.md): a strict LangGraph checkpoint restores a fraction as a `str`
- [fraction-is-not-in-a-set](bugs/fraction-is-not-in-a-set.md): in Python, a set of floats lacks an untyped fraction that equals its member
- [decimal-compares-wrong](bugs/decimal-compares-wrong.md): an untyped fraction compares wrongly in TypeScript

## Old snapshots

- [serializable-program-misses-a-booking](bugs/serializable-program-misses-a-booking.md): a SERIALIZABLE program closes an account that has a booked order

## Quotes

- [null-quote-parks-a-mail](bugs/null-quote-parks-a-mail.md): a quoted member is null, so the mail is parked

## Bookings that hang

- [deciding-function-waits-for-its-promise](bugs/deciding-function-waits-for-its-promise.md): a deciding function waits for its own promise
- [absent-get-hangs-the-deciding-service](bugs/absent-get-hangs-the-deciding-service.md): the lock for an absent row stops the deciding service

## Endless retries

- [translated-type-error-is-tried-for-ever](bugs/translated-type-error-is-tried-for-ever.md): a session's function that turns a `TypeError` into its own no is run for ever
- [unlisted-data-fault-is-tried-for-ever](bugs/unlisted-data-fault-is-tried-for-ever.md): a bad value whose error is not on the list is tried for ever
- [missing-grant-charges-again-and-again](bugs/missing-grant-charges-again-and-again.md): while a grant is missing, each try charges and refunds a card

## Leftover promises

- [drain-never-ends-in-a-restored-dump](bugs/drain-never-ends-in-a-restored-dump.md): the documented migration hangs on a restored dump
- [stopped-dev-leaves-locks-that-nothing-names](bugs/stopped-dev-leaves-locks-that-nothing-names.md): Ctrl-C of `sluice dev --config` strands a booking's locks

## Slow lanes

- [trigger-on-a-read-row-ends-batching](bugs/trigger-on-a-read-row-ends-batching.md): a common trigger cuts a lane from over 300 commits a second to 30 to 60
- [bulk-update-delays-a-free-row](bugs/bulk-update-delays-a-free-row.md): a row that was locked for 0.3 s keeps its workflow waiting for 30 s
- [bulk-update-stalls-the-lane](bugs/bulk-update-stalls-the-lane.md): orders for free rows wait for seconds beside a bulk update
- [read-row-starves-its-writer](bugs/read-row-starves-its-writer.md): another program waits about 4 s to update a row that all orders read

## Broken statements

- [broken-statement-takes-every-slot](bugs/broken-statement-takes-every-slot.md): one broken reversible statement stops all others in its database

## Crowded databases

- [full-server-takes-the-lanes-session](bugs/full-server-takes-the-lanes-session.md): a full server takes a quiet lane's last session

## Starting work

- [full-backlog-never-drains](bugs/full-backlog-never-drains.md): a full backlog never drains
- [giving-way-cancels-an-order](bugs/giving-way-cancels-an-order.md): giving up slots cancels orders at a healthy service
- [shut-door-holds-healthy-orders](bugs/shut-door-holds-healthy-orders.md): a dead database stops orders that do not use it
- [idle-gateways-pin-the-window](bugs/idle-gateways-pin-the-window.md): idle gateways hold a distant cluster to 64 workflows
- [long-delay-pins-the-window](bugs/long-delay-pins-the-window.md): a long delay holds an idle cluster to 64 workflows

## Large work

- [large-mails-fill-the-replicas](bugs/large-mails-fill-the-replicas.md): large mails fill every replica's memory
- [long-workflows-stall-the-log](bugs/long-workflows-stall-the-log.md): handing on long workflows costs every worker its lease
- [large-workflow-deposes-every-leader](bugs/large-workflow-deposes-every-leader.md): one large workflow deposes every leader

## Large defaults

- [large-default-fails-its-call](bugs/large-default-fails-its-call.md): a default of 300 KB fails every call that leaves it out

## Healthy standbys

- [dead-stream-counts-as-a-standby](bugs/dead-stream-counts-as-a-standby.md): a dead stream counts as a standby
- [dead-standby-stops-snapshots](bugs/dead-standby-stops-snapshots.md): a report waits for a stopped standby that has every commit
