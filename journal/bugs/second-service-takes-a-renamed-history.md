# second-service-takes-a-renamed-history: a second service of a renamed database takes its history

**Open.** Found by a model that tested the operator's tools from outside.

## How it showed

After a rename, a second service was added with the same `url` and a name that sorts first. A restored dump then barred only that service. The renamed one went on committing on a database that lacked confirmed commits.

## Promise

D14e.

## Cause

At every change the heir is chosen anew, as the first service with that url: losses/renamed.go and wire/renamed.go.

## Tests

The script is internal/lab/repro/scripts/databases/second_service_takes_a_renamed_history.py.
