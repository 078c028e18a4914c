# console-rounds-numbers: the console rounded numbers with many digits

## How it showed

A tester suspected it from the code, and a test in a browser then showed it. An amount such as 0.123456789012345678 was shown rounded, also in an approval's preview, and was rounded in the result of a `done`.

## Cause

The console kept the text of a number only if that was larger than 2^53.

## Fix

It keeps the text of every number whose significant digits a double would change.

## Tests

`TestTheConsoleRoundsNoNumber`, in `internal/node`.

## Cost

None.
