# input-default-still-made-anew: some random defaults were neither recorded nor refused

## How it showed

A tester of recent fixes found it, after the first fix of [workflow-input-default-made-anew](workflow-input-default-made-anew.md). In Python, an id that was a secret, excluded or private, or that stood beside `math.inf`, was another in each run. A question that quoted it was asked until the workflow was parked.

## Cause

The check compared the JSON of two loads, which lacks such fields, and passed if there was no JSON.

## Fix

The recording of defaults was undone. [workflow-input-default-made-anew](workflow-input-default-made-anew.md) has the rule that replaces it, which never rewrites an input. It compares the loaded values part by part.

## Tests

`test_an_input_is_refused_if_its_type_makes_a_part_of_it_anew` in sdk/python/tests/test_durable.py.

## Cost

None beyond that rule's.

## The attempt to break it

A private id that is a string is refused. One inside a private model or dict, or set by a dataclass's __post_init__, is not, and its workflow is asked until it is parked (made-default-passes-the-check).
