# schedules-alone-are-refused: the guide's first schedule cannot be applied

**Fixed.**

## Who found it, and how it showed

A model that followed the guides. `config apply` refused the file of docs/durable.md until a worker had declared a tool.

## Cause

The test for an empty file counted only tools.

## Fix

It counts schedules and workflows' limits too.

## Test

Both tests of [schedule-silently-never-runs](schedule-silently-never-runs.md) apply such a file.

## What it cost

Nothing.
