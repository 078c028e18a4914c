# null-quote-parks-a-mail: a quoted member is null, so the mail is parked

**Open.** Found by a model that tested the clients and connectors from outside.

**How it showed.** A mail quotes a member of a booking's result that is null, or is longer than the mail's schema allows. The booking stands, and the mail is parked.

**What is fixed.** A quote of a SQL column that its table declares nullable now fails at its call, as one of a function's nullable member did. That costs one query for each returned column, when a gateway first describes the statement.

**What is not.** A function that returns `None` against its own type, a SQL expression that is null, and a value that breaks the quoting schema. Nobody has those values before the commit. Refusing every quote in a place with a `maxLength` or a `pattern` would close the last, but a sign cannot declare a length, so the refusal could name no safe way.

**Test.** `TestAMailQuotesNoColumnThatIsDeclaredNullable`. The slow story `slow/clients/null_quote_parks_a_mail.py` shows the rest.

**The attempt to break it.** A tester quoted columns of a table, a `WITH` and a view. A view's column is always refused, since PostgreSQL calls it nullable, and the manual now says so. Both pieces of advice worked, `NOT NULL` within 3 s.
