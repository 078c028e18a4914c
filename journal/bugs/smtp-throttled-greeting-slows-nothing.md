# smtp-throttled-greeting-slows-nothing: a congested mail server gets seven connections a second

**Fixed.**

## Who found it, and how it showed

A model that tested the connectors from outside. The server greeted with `421 4.4.5`.

## Cause

Only replies after the login were read for their codes.

## Fix

Every reply is, also before STARTTLS.

## Tests

"Throttling is heard at the first step" in the conformance suite.
