# yes-is-spoiled-by-a-lookup: a person was asked five times

**Fixed.** A model that was asked to break [the fixes of ids and stages](../one-check-of-an-id.md) found it.

## How it showed

With a home, a parent submitted a chosen id for a day from now, and waited for a yes for longer than `record_memory`. It ran again, got another time, and asked again.

## Cause

The fix of [approval-revives-an-ended-stage](approval-revives-an-ended-stage.md) sent back every seal whose lookup had grown old.

## Fix

The log renews the lookups of a seal that waits for a yes, twice in each `record_memory`. It can do so alone, since it remembers every end after the horizon. The lookup of an id that has ended is left to expire.

## Test

The script `lookups_stay_fresh_while_a_parent_awaits_a_yes`.

## Cost

With homes, such an attempt's row changes that often. A parent still runs again if one of its ids ends, or a home is added, while it waits.

**The attempt to break it,** by a model that had not written it. With a home and tokens, a parent with a chosen child for a day from now waited for several times record_memory. One yes committed it.
