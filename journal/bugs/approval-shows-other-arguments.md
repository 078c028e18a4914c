# A person approved other arguments than the tool was given

## How it showed

A tester of the clients found it, with the Vercel AI SDK and `experimental_repairToolCall`. The person approved `{"to":"ada","cents":"five"}`, and the tool paid 500.

## Cause

The adapter asked with the text of the model's response. The hook replaces that text afterwards, and runs again after the answer, so it could change any member. A question for a result, and the key of a `recordedTool`, used the same text.

## Fix

If the model's arguments do not fit the tool, the hook has replaced them, and all three now have the input that the tool is given, as JSON. Arguments that fit are shown as before, since a default of the schema's may differ in each run. If the hook gives other arguments in the next run, that is another question, and the person is asked again.

## Tests

"a person is asked about the arguments that the tool will be given", in `ai.test.ts`.

## Cost

A tool's schema checks such a call's arguments once more. The tools that an unfinished workflow has recorded are run again, since their keys have changed.

## The attempt to break it

The finder's script passes. In the Vercel adapter the question had the right arguments after a repair of broken JSON, of the tool's name, with a Date, a BigInt or an undefined member, and a repair that differed in the next run was asked about again. A repaired call whose schema has a random default is asked about eight times and then parked. Pydantic AI's validation hooks, and a model's text with a __proto__ member in TypeScript, still get other arguments paid than were approved, which is reported as pydantic-approval-shows-other-arguments.
