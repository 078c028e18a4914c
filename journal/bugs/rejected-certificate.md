# rejected-certificate: effects are in doubt at a service that never read them

**Fixed.**

## Who found it, and how it showed

A model that held Sluice's assumptions against other projects' documents. Under TLS 1.3, each effect with no key was parked while the service rejected `cert_file`.

## Cause

The server's alert arrives at the first read, and was taken for a lost answer.

## Fix

Alerts that only a failed handshake sends mean "not sent". Over HTTP/2 that alone left 22 of 1,000 tries in doubt, since net/http may only say that its connection is closed. So the driver also notes whether any header was written, and asks the connection for its alert. None of 5,000 tries is then in doubt.

## Tests

`TestARejectedCertificateLeavesNoDoubt`.
