# optional-result-passes-a-deploy: a deploy makes a quoted result optional

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A release changes `-> Booking` to `-> Booking | None`. Both types are true. It is admitted while a quoting mail is owed, and the mail is parked.

**Cause.** `difference` in `internal/catalog/quoted.go` takes a nullable result for no declaration.

**A fix to try.** Excuse only an absent declaration.

**Test.** The slow story `slow/clients/optional_result_passes_a_deploy.py`.
