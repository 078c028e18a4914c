# approval-shows-another-calls-digits: a person approves the amount of one call, and another is paid

**Fixed.** Found by a model that checked the fix of [approval-shows-a-rounded-amount](approval-shows-a-rounded-amount.md). A test reproduced it.

## How it showed

In one turn a model asked for `quote` of 1.123456789012345678 and `pay` of 1.123456789012345679. Only `pay` needed approval. LangChain's question showed the first amount, and the second was paid.

## Cause

The adapter put digits back from the first waiting call whose rounded arguments were equal, whatever its tool.

## Fix

`_agents/langchain/quotes.py` finds every waiting call that a quote may be of, and narrows them by the ids and tools' names around it. If those that remain differ, and the question lists as many as there are, they are taken in the model's order. Otherwise the workflow aborts before anybody is asked.

## Cost

A question that quotes one of two such calls of one tool needs that call's id beside it. A list of them all with no ids must keep the model's order, which nothing can check.

## Tests

`test_an_approval_never_shows_the_digits_of_another_tools_call` and `test_a_question_says_which_of_two_calls_that_round_alike_it_means` in sdk/python/tests/test_agent_values.py.
