# optional-result-passes-a-deploy: a deploy makes a quoted result optional

**Fixed.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A release changes `-> Booking` to `-> Booking | None`. Both types are true. It is admitted while a quoting mail is owed, and the mail is parked.

**Cause.** `difference` in `internal/catalog/quoted.go` takes a nullable result for no declaration.

**Fix.** Only a result of which nothing is said is excused. For an irreversible function, whether the whole result may be null counts as any member does.

**Test.** `TestTheShapeOfAResultIsAsFixedAsAContract` in `internal/catalog`. The slow story is `slow/clients/optional_result_passes_a_deploy.py`.

**Cost.** A function that goes from `None` to a result needs a new version.
