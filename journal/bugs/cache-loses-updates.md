# cache-loses-updates: a cache that hides itself serves old loads and lookups

**Open.**

## Who found it, and how it showed

A model that read the documents. A cache that ignores `no-cache` and adds no `Age` answers in place of its service.

## Cause

Its answer is, byte for byte, one that the service could give, so only a different request can help.

## What was tried

We added a unique parameter to each GET. Three scripts with lenient mocks still passed. But a service may reject unknown parameters, and Kibana had to drop just such a one for Elasticsearch's sake (elastic/kibana#8539). A service that routes on the whole target would answer 404, which can read as "absent" or "not seen". So it is no safe default, and we took it out. A setting that names such a parameter remains to be tried.

Nor can the write tell. It meets the next version with just its own value, which is also what it meets when a proxy has sent it twice.

## Tests

`TestALoadIsNotAnsweredByACacheThatHidesItself` is expected to fail.
