# latin-1-answer-loses-a-refund: an answer in ISO-8859-1 was done, and had no result

**Fixed.** Found by a model that tested the clients and connectors from outside.

A service answered a charge for "Müller" in ISO-8859-1, and said so. Its sign matched, and the workflow was handed `None`. After an abort, the refund was parked for lack of an id that was plain ASCII.

**Cause.** A body that was not UTF-8 was never a result, whatever its `Content-Type` said.

**Fix.** Such a body is decoded by its stated charset. One that is valid UTF-8 stays as it is, since servers often give that the wrong label.

**What is left.** A body that is not UTF-8, and states no charset, still has no result. To guess could store or mail the wrong letters.

**Test.** `TestABodyIsReadInTheCharsetThatItStates`.

**Cost.** The tables of charsets in the binary.
