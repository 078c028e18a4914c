# schema-default-shared-between-workflows: an aborted workflow's voucher was stored for another customer

## How it showed

A tester of the clients and connectors found it. In TypeScript a record lacked a member whose default was `{ vouchers: [] }`. One workflow added a voucher and aborted, and the next stored that voucher in another record.
Submitted inputs shared such a default too, as did those of a Python workflow whose parameter has a list as its default.

## Cause

Zod copies a default only one level deep, and Python does not copy a parameter's default at all. The SDKs handed out what they were given.

## Fix

TypeScript finds the objects of a Zod schema's defaults and `catch` values once, and replaces them with copies wherever a parse has put them. That covers records and the inputs of workflows, tools and transactional functions.
Copying the whole result would have been simpler, but a transform may return an object that the program compares by identity, or means to change.

Python copies the lists, dicts and sets of a default for each run of a submitted workflow. It leaves a tool's defaults alone. Go's decoding has no defaults.

## Tests

"each record and each input has its own copy of a default" in sdk/typescript/test/records.test.ts, and `test_each_run_has_its_own_copy_of_a_default` in sdk/python/tests/test_records.py.

## Cost

A schema with an object as a default has each result walked once more, and a function that makes a default is called once more in each process. A list or a dict inside a default is no longer the very object that the program named.
An instance of the program's own class is still shared in both languages, since the SDK cannot tell whether it is data.

## The attempt to break it

A tester found TypeScript's defaults separate under an intersection, a partial object and a function, though a constant that a transform returns is still shared.
Python at first copied every default with no hash, even a tool's, which lost effects: see [copied-default-swallows-an-effect](copied-default-swallows-an-effect.md).
