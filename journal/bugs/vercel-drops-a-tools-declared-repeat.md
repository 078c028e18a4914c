# vercel-drops-a-tools-declared-repeat: a model's second call is dropped although its tool declares `repeat`

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

A model scanned two equal crates in, by a tool with `repeat = true` in the configuration. The Vercel agent had that tool from `tools(app.configured(...))`. The second call was answered as a repeat, and one crate committed. That broke N18 and B11.

## Cause

The adapter went only by the options of `app.configured`. Code's calls, `catalogTools` and Python also go by the cluster's list.

## Fix

The adapter looks such a tool up in the run's list. A transactional function that merely shares a tool's name takes nothing from it.

## Test

The script internal/lab/repro/scripts/clients/vercel_drops_a_tools_declared_repeat.py, which failed before the fix.
