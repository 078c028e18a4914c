package pgdriver

import (
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// Only a deliberate no is a refusal. A refusal is final, and a workflow may act on it. Otherwise:
//
//	a migration makes a table, and grants it a second later     the orders of that second fail for good
//
// So this lists the errors that are the data's own fault. Any other is tried again, or parks its workflow.
// The Python SDK has the same list, in _app/datafaults.py, which a test compares with this one.

// faultRule matches the start of a SQLSTATE, and the function of the server that reports it. "" matches all.
type faultRule struct {
	state, routine string
	isDatas        bool
}

// dataFaults is read up to the first rule that matches.
var dataFaults = []faultRule{
	// With these an application asks for another try.
	{serializationFailure, "", false},
	{deadlockDetected, "", false},
	{lockNotAvailable, "", false},

	{"", raiseRoutine, true},
	{sequenceExhausted, "", false},

	{"20", "", true}, // a CASE has no branch for the value
	{"21", "", true}, // more rows than one
	{"22", "", true}, // a value does not fit
	{"23", "", true}, // a constraint
	{"27", "", true}, // a trigger has changed the same row
	{"44", "", true}, // a view's check option
	{"P0", "", true}, // PL/pgSQL's STRICT and ASSERT

	{insufficientPrivilege, "ExecWithCheckOptions", true}, // a policy turns the new row down

	// A value is too long for its index. The same code also says that the server has run out of transaction ids.
	{programLimitExceeded, "index_form_tuple", true},
	{programLimitExceeded, "index_form_tuple_context", true},
	{programLimitExceeded, "_bt_check_third_page", true},
	{programLimitExceeded, "GinFormTuple", true},
	{programLimitExceeded, "spgdoinsert", true},
	{programLimitExceeded, "brin_doupdate", true},

	// A text or a word is too long for a search.
	{programLimitExceeded, "make_tsvector", true},
	{programLimitExceeded, "tsvectorin", true},
	{programLimitExceeded, "pushValue", true},

	// A text is no tsquery, tsvector, jsonpath or ltree. The same code also says that a statement is mistaken.
	{syntaxError, "makepol", true},
	{syntaxError, "gettoken_query", true},
	{syntaxError, "gettoken_query_standard", true},
	{syntaxError, "gettoken_tsvector", true},
	{syntaxError, "prssyntaxerror", true},
	{syntaxError, "jsonpath_yyerror", true},
	{syntaxError, "flattenJsonPathParseItem", true},
	{syntaxError, "parse_ltree", true},
	{syntaxError, "parse_lquery", true},
}

func isDataFault(failure *pgconn.PgError) bool {
	for _, rule := range dataFaults {
		if strings.HasPrefix(failure.Code, rule.state) && (rule.routine == "" || rule.routine == failure.Routine) {
			return rule.isDatas
		}
	}
	return false
}
