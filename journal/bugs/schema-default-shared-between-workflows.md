# schema-default-shared-between-workflows: an aborted workflow's voucher was stored for another customer

## How it showed

A tester of the clients and connectors found it. In TypeScript a record lacked a member whose default was `{ vouchers: [] }`. One workflow added a voucher and aborted, and the next stored that voucher in another record.
Submitted inputs shared such a default too, as did those of a Python workflow whose parameter has a list as its default.

## Cause

Zod copies a default only one level deep, and Python does not copy a parameter's default at all. The SDKs handed out what they were given.

## Fix

TypeScript finds the objects of a Zod schema's defaults and `catch` values once, and replaces them with copies wherever a parse has put them. That covers records and the inputs of workflows, tools and transactional functions.
Copying the whole result would have been simpler, but a transform may return an object that the program compares by identity, or means to change.

Python copies a default that has no hash for each run of a submitted workflow, and for each call or undo of a tool. Go's decoding has no defaults.

## Tests

"each record and each input has its own copy of a default" in sdk/typescript/test/records.test.ts, and `test_each_run_and_each_call_has_its_own_copy_of_a_default` in sdk/python/tests/test_records.py.

## Cost

A schema with an object as a default has each result walked once more, and a function that makes a default is called once more in each process. A list or a dict inside a default is no longer the very object that the program named.
An instance of the program's own class is still shared in TypeScript, as one with a hash is in Python, since the SDK cannot tell whether it is data.
