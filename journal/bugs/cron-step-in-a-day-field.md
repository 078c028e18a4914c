# cron-step-in-a-day-field: a schedule runs 125 times a year instead of 12

**Fixed.**

## Who found it, and how it showed

A model that tried situations from other products' bug reports. `0 9 1-7 * */7` means the first Sunday in crontab(5). It ran on every Sunday, and on the first seven days.

## Cause

crontab(5) takes a field that starts with `*` as unrestricted. The library does so only with `StepWildcard`.

## Fix

That option.

## Test

A row of `TestTicksFollowTheirZone`.

## What it cost

A stored schedule of that form changes its days, which the changelog says.

**The attempt to break it,** by a model that had not written it. Looked at the next run of six expressions with steps, ranges and lists in both day fields. All were as in crontab(5).
