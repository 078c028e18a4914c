# go-enum-fails-its-schema: an enum that starts at 1 was described as an integer

**Fixed.** Found by a model that was asked to break the fix of [go-schema-is-not-its-json](go-schema-is-not-its-json.md).

A Go function's input had an enum whose `MarshalJSON` wrote names, and refused 0. Each typed call failed the schema.

**Cause.** A type kept its kind's schema if its method refused a zero, since that showed nothing against the schema.

**Fix.** An integer whose method refuses a zero may be anything, and its worker refuses what it cannot unmarshal.

**Cost.** Such a type that did write numbers has a new schema.

**Test.** The script is internal/lab/repro/scripts/clients/go_enum_fails_its_schema.py.
