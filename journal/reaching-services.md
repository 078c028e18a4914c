# Tokens that expire, connections that close, and other people's files

Sluice was held against the documents of carriers and mail servers, and against public bug reports about other tools. Each fault here was shown at 7b7186fe, but for the proxy, which was only read.

## Tokens

Headers were fixed from the environment. FedEx and UPS want a new OAuth2 token each hour, after which every committed booking got a 401 until its key's lifetime ended.

| option | verdict |
| --- | --- |
| `oauth2.Transport` | It fits only `net/http`, which the HTTP/1.1 pool [does not use](http-client.md), and a 401 does not renew its token |
| `oauth2.ReuseTokenSource` | A request waits under its lock for as long as the provider takes, and then leaves with no time left, which puts a call with no key in doubt. A failed renewal fails requests although the old token is good |
| the driver resends after a 401 | No driver resends. The relay logs the sends of a call with no key |
| **the library's grant, under a small cache of our own** | chosen |

One renewal runs at a time, in the background, after three quarters of a token's life. A request with no token waits for a quarter of its time, and is otherwise not sent.
A 401 drops only the token that the request had, so a hundred of them cause one renewal. It is never a refusal, although `refused.has = ["error"]` would match its body.
Renewals that do not help are spaced from a second to a minute: a service that rejected every token drew at most 16 in ten simulated minutes.

The first version gave each token a redactor, which the MCP driver could not reach. A service's own redactors now learn the last two tokens.

**Not changed:** an effect that gets only 401 for a whole `key_lifetime` is still parked in doubt, since a proxy may have sent a request twice and passed on the second answer.

## Connections

With `Keep-Alive: timeout=5`, calls 5 s apart and a slow link, half of the calls with no key were never received, and were parked in doubt.
A new connection for each such call would be certain, and would cost a TLS handshake and a port in TIME_WAIT each time. Instead a connection is used for half of the time that its
server announces, and for a call with no key only within 500 ms of its last answer. A server that restarts just then still leaves a doubt. Neither choice was timed.

`HTTPS_PROXY` is honoured by a tunnel. `HTTP_PROXY` is not: a proxy that reads a request can resend or cache it, and plain services are nearly always internal.

go-smtp greets as `localhost`, and has no way to change that before STARTTLS. To name ourselves only afterwards would satisfy Postfix, but Google's relay rejects the first greeting.
So the standard library speaks until TLS begins. The test server now rejects an unqualified name, so every SMTP test covers this.

## Imports

Eight of 47 published OpenAPI files gave a draft that did not load, for six different reasons. A fix for each reason would miss the seventh. So the importer asks the catalog:
a keyword that cannot be compiled by itself is left out, and a tool that still does not load is left out too, each with a comment.

| 227 files from UPS, ShipEngine and DCSA | 7b7186fe | now |
| --- | --- | --- |
| the draft loads | 214 | 226 |
| it does not | 12 | 0 |
| the YAML parser refuses the file | 1 | 1 |

In all, 73 keywords were left out, and four tools, which are callbacks with no path. Twilio's and Adyen's files were not tried again.

## Schemas that `sluice mcp` offers

The handle was added at the root, where a closed object under `$ref` or `oneOf` forbids it. To nest the arguments under a member would always be right, but would change every such call,
and needs `$id` for its references. So each part that judges the whole object is told of the handle. A definition that is also used further in then allows it there, and the gateway refuses that.

## The attempt to break it

Somebody else ran three replicas and two gateways with six services: OAuth2 with each kind of `dedupe`, OAuth2 for an MCP server, a token file in three encodings, and a client certificate.
Tokens lived for 4 s, or 6 s in the file, and all were revoked eight times. The provider refused everybody for over 4 s, the certificate was replaced, and each gateway was killed once.

| what | result |
| --- | --- |
| 3,127 commits, with 96 answers of 401 and 45 lookups | 3,126 effects were made once, none twice, and none without a commit. One with no key was parked in doubt after a kill, as documented |
| the services echoed each token, and the provider the client's secret | neither was in a log, on a disk, or in the output of `status`, `parked`, `config`, `tools`, `tools check`, `workflows`, `why`, `outcome` or `history show` |
| 30 calls, to a server that loses a request after 0.9 s of idleness, with and without `Keep-Alive` | none was lost |
| the first reproductions: two of an expired token, the name in `EHLO`, and the offered schemas | all pass |
| CRLF in UTF-16, and in UTF-8 with a byte order mark | `dev`, `tools check` and `config apply` read both, and a stale copy is still refused. Windows-1252 is refused with its line. A string of several lines keeps its CRLF |

A second run recorded details. All 2,776 effects were made once, and no secret was in the histories that it sampled, or in the metrics.
Neither run tried a proxy, HTTP/2, or the console in a browser.
