# import-misdrafts-two-operations: a drafted tool sends another request than its document describes

**Fixed.**

## Who found it, and how it showed

A model that tested the clients from outside. A JSON Patch was drafted as `application/json`, so its committed call got 415 and was parked. `/users/{user.id}/friends/{user_id}` with 1 and 2 sent `DELETE /users/2/friends/2`.

## Cause

The media type was matched by its start. A path's holes were renamed one after another, so the second renaming caught the first's result.

## Fix

The media type is parsed, and any other than JSON or a form leaves the operation out, with a note. A path's holes are renamed in one pass.

## Test

`TestADraftNeitherMixesUpHolesNorMislabelsABody`.

## What it cost

A JSON Patch must be written by hand.
