# Placeholders

**A placeholder carries a nonce of its workflow id, any other text with the marker fails the call, and filled arguments are checked against the schema again.**

## The problem

A placeholder was `{{sluice:N}}`, and was filled wherever it stood. One that a model remembered from another workflow, or that a customer had typed, got this workflow's
result. A malformed one was mailed as it was. A recipient that the schema confined to one domain could be filled with a second address. And every effect carried the whole of
every quoted result, so seventy results of 1 MB made a job that no connection could carry.

## Options

| option | |
| --- | --- |
| a random nonce for each try | a recorded step that holds a placeholder could not be used in the next try |
| a plain hash of the workflow id | the SDKs could work it out, but so could a customer who knows the order number |
| **an HMAC of the id, under the cluster's secret** | the gateway gives it out with a Begin and with a repair, so no call costs a further round trip |
| pass other text with the marker through | a placeholder that a model had mistyped would be mailed in silence |

A quoted value is known only after the commit, so one that fails the schema can only park its effect. Effects carry only the quoted parts of results, up to 2 MiB.
Beyond that a part is dropped, and only an effect that quotes it is parked.
