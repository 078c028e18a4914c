# A person approved other arguments than the tool was given

## How it showed

A tester of the clients found it, with the Vercel AI SDK and `experimental_repairToolCall`. The person approved `{"to":"ada","cents":"five"}`, and the tool paid 500.

## Cause

The adapter asked with the text of the model's response. The hook replaces that text afterwards, and runs again after the answer, so it could change any member. A question for a result, and the key of a `recordedTool`, used the same text.

## Fix

All three now have the input that the tool is given, as JSON. If the hook gives other arguments in the next run, that is another question, and the person is asked again.

## Tests

"a person is asked about the arguments that the tool will be given", in `ai.test.ts`.

## Cost

A question now shows what the tool's schema has made of the arguments, such as its defaults. A default that differs in each run makes a new question each time. The tools that an unfinished workflow has recorded are run again.
