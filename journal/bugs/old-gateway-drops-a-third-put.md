# old-gateway-drops-a-third-put: "put 5, put 6, put 5" commits 6 during an upgrade

**Fixed.** Found by a model that read the journal.

## How it showed

By reading, and then in a test that gives the adapters a list of tools such as 0.2.0 sends. It was not run against a gateway of 0.2.0.

## Cause

That list does not mark a put as `repeat`, so the third call was answered as a repeat.

## Fix

Below level 4, a model's repeat of a bufferable tool aborts the workflow if any call has come in between. The Python and TypeScript adapters and the Go client, which `sluice mcp` uses, each have the rule, since the old gateway cannot.

## Cost

True repeats of such tools abort until `sluice upgrade finish`.

## Tests

`test_a_third_put_is_not_dropped_where_the_list_of_tools_may_be_from_0_2_0` in sdk/python/tests/test_agent_repeats.py. The other two copies have no test.
