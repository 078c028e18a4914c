# A stub with no source file ran, and committed nothing

## How it showed

A program that was run by `python -` declared `def sell(): ...` to submit another program's workflow. It took the submission itself, and committed `None` under its id.

## Cause

The SDK recognised a stub by parsing its source, and took a function without one for real.

## Fix

A function whose compiled code only returns `None` is a stub, unless its source is at hand and has no `...`.

## Tests

`repro.TestStubRuns`. TypeScript and Go have no stubs.

## Cost

In a program with no source file, a workflow whose body is `pass` or `return None` is a stub too, since it compiles to the same code.

## The attempt to break it

Stubs with a docstring, a decorator, `async`, an enclosing function and `self` were run. Each is taken for a stub.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
