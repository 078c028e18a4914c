# approval-shows-a-rounded-amount: a person approves one amount, and LangChain's tool gets another

**Fixed.** A model that tested the clients from outside suspected it, and a test reproduced it.

## How it showed

A model asked to pay 1.123456789012345678. The question of `HumanInTheLoopMiddleware` said 1.1234567890123457, and the tool got all the digits.

## Cause

LangChain's parser makes a float of each number. The adapter put the digits back for the tool, but not for a question.

## Fix

The digits are put back wherever an interrupt's value has a waiting call's arguments, in that middleware's own description, and in the calls that a static interrupt shows.
A question that a program builds from a single float of the graph's state still has that float.

## Tests

`test_a_person_approves_the_amounts_that_the_tool_gets` in sdk/python/tests/test_agent_values.py.

**The attempt to break it,** by a model that had not written it. HumanInTheLoopMiddleware showed all of 12345678901234567.89. When another tool in the same turn, which needed no approval, had arguments that round alike, the question had that tool's digits: 1.123456789012345671 was approved and 1.123456789012345679 paid.
