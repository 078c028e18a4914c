# The same JSON value

## The problem

The Go code had five answers to whether two texts are one value, and no two agreed.

| where | numbers | other faults |
| --- | --- | --- |
| `record.SameJSON` | fractions as floats, so `0.10000000000000000001` was `0.10000000000000000002` | of a repeated name only one member counted, and all lone surrogates were one |
| `search.Digest` | exact up to 400 digits, and by spelling beyond. It multiplied `1e999` out | all lone surrogates were one |
| pgdriver's `sameMeaning` | exact, but 0 was not -0. It multiplied `1e999999` out | |
| the Go SDK's `sameValue` | digits and float, so `1e400` was `1e401` | |
| the Go SDK's `encodeAs` | long ones by their spelling | |

The first gave wrong answers, and each had a test that failed. A put whose `expect` differed in the twentieth decimal overwrote the record.
A relay took another program's write for its own, and dropped its own. A put gave a generated column another value, and was not refused.

## Options

| option | verdict |
| --- | --- |
| RFC 8785, as in `jsontext`'s `Canonicalize` | it passes numbers through a float, which is the bug |
| `big.Rat`, or a library of decimals | the first multiplies an exponent out, and decimals keep theirs in 32 bits. Each needs a second rule for what does not fit |
| `jsontext`'s tokens, and a number as its digits and its exponent, both as text | chosen: `internal/jsonvalue`. It is exact and linear. `big.Rat` is the oracle in its property tests |

A record of 130 bytes, on two cores of a busy machine, in three runs each:

| | before | after |
| --- | --- | --- |
| equal, in the same spelling | 10.2 to 15.8 µs | 0.01 µs |
| equal, in another spelling | 9.5 to 13.4 µs | 4.2 to 7.8 µs |
| different | 6.0 to 6.5 µs | 4.9 to 6.4 µs |
| adding it to a search's digest | 12.3 to 14.4 µs | 3.1 to 3.9 µs |

## Programs that have only floats

Our first thought was that exact comparison would do everywhere. But the old mistake had also let such programs work. So each caller was looked at.

| caller | a rounded number | why |
| --- | --- | --- |
| a put's `expect` | differs | No SDK rounds. The refusal carries the record, and the SDK goes on from that |
| a put over a trigger's change | differs | A trigger that takes 1 from 2^53 + 1 looks just like rounding. The refusal says to read again |
| a store's mismatch | is ours, if our write may have been sent | Otherwise each lost answer from such a store would park a write |
| a generated column | is what was read | Nothing is written there, and a worker with a float field would be refused every time |
| an MCP text beside structured content | is the same, both ways | To miss that text could hide a refusal |

`SameOrRounded` goes one way, and takes only the nearest float as a program would print it.
**One case cannot be told apart.** A store keeps every digit, our request may have arrived, and another program writes exactly our value, rounded, at that version.
That counts as ours, and now does so for integers above 2^53 too. A shared request that met a mismatch also "may have arrived". Such a store must have no other writer anyway.

0 and -0 are one number, because `jsonb` and JavaScript drop that sign, and a search would then miss for ever. An array of floats keeps it, so `keepRespelled` also compares signs.

## Stored digests

A search's digest is made by one gateway, logged, and compared by another. Gateways make the old one until level 4, and a lane tells the two by their length.

Three others stay as they are, since outcomes and requests keep them across an upgrade, and the texts behind them are gone.
An input's (`canonical`) and a preview's (`sortMembers`) ignore the order of members, and an answer's (`AnswerDigest`) is of its bytes.
All three tell 1 from 1.0, which costs an error or another question. An input's also takes all lone surrogates for one, and keeps the last of a repeated name.
To change them, each command would carry two digests for as long as an old outcome is remembered. That was later [built for inputs and signals](bugs/input-digest-is-inexact.md).

The Python and TypeScript SDKs have their own functions, with the same rule for numbers. TypeScript's had taken `1e400` for `1e401`. Python raises on an exponent beyond about 10^18.
