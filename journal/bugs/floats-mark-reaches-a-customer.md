# floats-mark-reaches-a-customer: a mail said "19.99e0"

**Fixed.** Found by a model that tested the clients and connectors from outside.

**How it showed.** TypeScript returned 19.99, and Go passed it on. The mail said "Please pay 19.99e0", and Python read the record as a float.

**Cause.** Go's `json.Number` kept the mark by which the other SDKs tell a float, and a gateway copied a number's text into a request.

**Fix.** Go takes the mark off all that it decodes. A gateway [spells an argument with no exponent](tiny-decimals-and-thresholds.md), whoever sent it. A Go program that copies an answer's raw bytes into a record still stores the mark.

**Test.** `TestAnotherSDKsMarkForAFloatIsNotPassedOn`, `TestANumberReachesAServiceWithNoExponent`, and the slow story `slow/clients/floats_mark_reaches_a_customer.py`.

**Cost.** One search for "e0" in each value that Go decodes. It was not measured.

**The attempt to break it.** A tester mailed ten numbers from Python, with exponents, trailing zeros and signs. Each kept its value and digits. Go and TypeScript were not tried.
