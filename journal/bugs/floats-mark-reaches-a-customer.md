# floats-mark-reaches-a-customer: a mail says "19.99e0"

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** TypeScript returns 19.99, and Go passes it on. The mail says "Please pay 19.99e0", and Python reads the record as a float.

**Cause.** `client/decode.go` keeps the float's mark.

**A fix to try.** Strip it there, and for services, records and models.

**Test.** The slow story `slow/clients/floats_mark_reaches_a_customer.py`.
