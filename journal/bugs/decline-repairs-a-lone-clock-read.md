# decline-repairs-a-lone-clock-read: a read that showed the second had a declining function make its order twice

## How it showed

A tester of recent fixes found it. A function got a quote "as of" a second, opened an order with it, and raised. It ran again, the service refused the duplicate, and the caller got that refusal.

## Cause

The fix of [decline-on-one-outside-read](decline-on-one-outside-read.md) repeats the last read. It excused an answer that changes each time, but two quick repeats showed the same second.

## Fix

If a call of the run stands, the gateway waits for a second and asks once more. A coarser clock rarely moves during a run, and the guard then quotes the first reason.

## Tests

`TestALastReadThatShowsTheSecondCostsNoCall` in `internal/gateway`, and the finder's script.

## Cost

Such a decline takes a second longer if its read has changed, and is believed if the read changes again in that second.

## The attempt to break it

The finder's six cases end with the function's own error in one run. Nothing more was tried with clocks.
