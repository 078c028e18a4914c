# second-tick-in-the-skipped-hour-is-lost: daylight saving drops a tick

**Fixed.**

## Who found it, and how it showed

A model that tested stages and schedules from outside. `0,30 2 * * *` in Berlin ran at 3:00, and never at 3:30.

## Cause

The library notices a gap only in a search that starts before it.

## Fix

The library now sees only fixed offsets. `Schedule.Next` walks the zone's periods, and has one rule for a period's first hour, whether that follows a gap or repeats.
That also orders the ticks of a gap of half an hour, where 2:15 comes after 2:40.

## Test

Three rows of `TestTicksFollowTheirZone`.

## What it cost

Nothing.

**The attempt to break it,** by a model that had not written it. Skipped a test cluster through the changes of seven zones, with gaps at midnight and of two hours, and a repeat of half an hour. All fifteen ticks ran once.
