# quota-pause-lapses: a spent quota gets a request each second

**Fixed.**

## Who found it, and how it showed

A model that tested the connectors from outside. That began two minutes into the pause.

## Cause

A job's 429s were not reported after the fifth, and the log took the silence for the end of the pause.

## Fix

A probe's 429 is always reported. That alone failed `TestAServiceThatBadEffectsHavePausedStillGetsASoundOne`, which had relied on the lapse. So a job that keeps getting 429s now waits in the outbox during a pause, and takes only a probe that nobody else wants.

## Tests

`TestASpentQuotaGetsOneProbeAtATimeHoweverLongItLasts`.

## What it cost

If only bad effects have paused a service, the next sound one waits for a probe.

**The attempt to break it,** by a model that had not written it. Three services (keyless, with a rate for each key, and MCP) answered 429 for 145 s, with two gateways. Each got about one request in 8 s to the end, and all 60 effects then arrived once.
