# values-change: a value committed, and came back as another

## How it showed

`Withdrawal(50)` came back as `Deposit(50)`, from a record and as an argument. A field with `init=False` came back as 0, an aliased one as `None`, and a price that passed a converting validator or transform changed at each write. A `Date` result arrived as a string.

## Cause

The SDKs checked that a value's JSON loaded, and not that it loaded as the same value. Python also dumped a model by its aliases, and loaded it by its names.

## Fix

Each record, and each argument and result of an app's function or submitted workflow, is loaded again before it is sent, and compared part by part, classes included. A difference is an error that names the part. What the declared type itself makes of a value is allowed, such as 7 for "7" or a dataclass for a dict, and in a record only if a second trip changes nothing more. Go does this for records and functions, where it finds a struct in an interface. Python now dumps models by name.

An irreversible function's result is exempt, since it is used only as JSON. In Python, an irreversible call whose argument does not load now fails at the call, and not after the commit. For a result of `undefined`, see [undefined-becomes-null](undefined-becomes-null.md).

## Tests

`TestValuesChange` in internal/lab/repro; sdk/python/tests/test_values.py; "a value comes back as it was, or is refused" in sdk/typescript/test/records.test.ts; `TestAValueComesBackAsItWasOrIsRefused` in client.

## Cost

Each value is decoded once more, and a record twice. A tuple, a date or a dataclass with no type hint is now refused, where it used to become a list, a string or a dict. If a reversible function returns such a value its workflow aborts.

## The attempt to break it

Twenty-two ordinary pairs of a Python type and a value were written and read back, and none came back wrong. But a tuple for a `Sequence`, as in `tags: Sequence[str] = ()`, was refused, and a reversible function's refund was [lost to its result's type](refund-lost-to-a-type.md). Both are fixed, with tests. In TypeScript the input of an asynchronous schema is now compared too.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
