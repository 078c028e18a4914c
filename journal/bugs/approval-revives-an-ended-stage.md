# approval-revives-an-ended-stage: an order was both captured and refunded

**Fixed.** A model that tested submissions and stages from outside found it.

## How it showed

With a home, a stage committed while a second submitter waited for approval. After the yes it was there again, and timed out.

## Cause

The gateway asked the home before the seal, and the log believed that for any time.

## Fix

A seal carries each id's lookup, and is sent back if one no longer reaches the outcome horizon. An intent had the same gap, and now keeps which of its ids end. [The design](../one-check-of-an-id.md) has the options.

## Test

The scripts `child_ends_while_its_parent_awaits_a_yes` and `child_ends_while_its_parent_awaits_a_verdict`.

## Cost

With homes, a parent with chosen ids that has waited for over `record_memory` seals once more. A wait for a yes is spared that since [yes-is-spoiled-by-a-lookup](yes-is-spoiled-by-a-lookup.md).

**The attempt to break it,** by a model that had not written it. Its script passes, and no id was revived across long approvals or an upgrade. The new lookup runs the parent again, so one with an unrecorded time needs five yeses: yes-is-spoiled-by-a-lookup.
