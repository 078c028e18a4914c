# credential-in-a-path-or-body: a secret from the environment went to another machine in the clear

**Fixed.** Found by a model that read the manual.

With `url = "${HOOK}"`, where the variable was `http://host/hooks/SECRET`, the file was accepted without `trust_network`. So were `?${TOKEN}`, a variable with a percent sign in a path, and `?options=${KEY}` in a PostgreSQL URL with no password.

**Cause.** The check looked for secrets in the parsed URL, by their names and values. Whatever it did not recognize went through.

**Fix.** It goes by place: a variable that gives any of the path or the query needs verified TLS, unless the service lists it under `public`. No variable is expanded in a body, so a body has no such secret.

**Test.** Six more rows of `TestCredentialsLeaveTheMachineOnlyForAVerifiedServer`.

**Cost.** A file whose variable has a plain `http://` address with a path must now list that variable under `public`, or write the path itself.
