# literal-secrets-are-stored: a viewer reads a key that is written out in the configuration

**Fixed.**

## Who found it, and how it showed

A model that read the documents. `CheckNoSecrets` knows credentials by their usual places. One in a URL's query, or in a header with an unusual name, was stored and shown to viewers.

## Cause

A list of dangerous places cannot be whole. A webhook's secret is its path, and a comment can have one.

## Fix

A viewer is not shown the text at all. The versions, the declarations and the list of tools remain.
The text is still stored as it was written. The same report said that a `${NAME}` of under eight bytes is not hidden in errors. That is listed apart, as short-secret-shows-in-errors.

## Test

`TestAViewerSeesNoSecretAndNoRedactedValue`.

## What it cost

`sluice config` needs an operator's token.

**The attempt to break it,** by a model that had not written it. Put a secret in a tool's path, let its call time out, and searched a viewer's answers from seventeen methods. It was in none.
