# left-behind-copy-goes-stale: 12 of 10 were sold, since a record had two objects

## How it showed

A tester of recent fixes found it, in TypeScript. A nested function started a look-up whose promise was kept, and was refused. Its caller sold six through the record, asked the look-up how many were left, and sold six more.
A developer then found the same in Python and TypeScript with a plain cache, which the nested function had filled before its error.

## Cause

A record could have two objects. Left-behind code was given copies, and after a nested function's error the other functions were given new objects for the records that only it had had.
The SDK could see a change to the old object, but not a read of it.

## Fix

A record has one object until it is set, whoever reads it. The copies and the new objects are gone.

In TypeScript a change by left-behind code is found by the hook of [nested-refusal-keeps-sibling-write](nested-refusal-keeps-sibling-write.md). In Python no record may change if such code is known to run.
In both, a record that only the failed function has had must not change until other code reads it.

## Tests

"code that a failed nested function has left behind may read, and is given the records' own objects" in sdk/typescript/test/records.test.ts, which replaces the test of the copies, and `test_a_record_keeps_its_object_after_a_nested_functions_error` in sdk/python/tests/test_records.py.

## Cost

The open case of nested-refusal-keeps-sibling-write is wider. A job that was queued without `bind` is not seen if it changes a record after the caller has read that again, where the new object used to expose it.
One object cannot be both kept and replaced, and a cache is a right program, while the guide forbids such a job.

In Python, a caller whose nested function has left a task running now gets that function's error if it changes in place any record that had been read, even one that only that function had read.

## The attempt to break it

A tester found two programs that committed before and now fail, as the guide says. One changes a record that the nested function's error carries. The other, in Python, changes one that only a failed `gather` with a running sibling had read.
The new test passed even if a left-behind search returned nothing, which the old one caught, so it now counts the results.
