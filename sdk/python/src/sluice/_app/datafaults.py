"""The errors of PostgreSQL that are the data's own fault. No other is a refusal.

The gateway's datafaults.go has the same list with its reasons, and a test there compares the two.
"""

# The start of a SQLSTATE, the function of the server that reports it, and whether that is the data's fault.
# "" matches all.
_RULES: tuple[tuple[str, str, bool], ...] = (
    ("40001", "", False),
    ("40P01", "", False),
    ("55P03", "", False),
    ("", "exec_stmt_raise", True),
    ("2200H", "", False),
    ("20", "", True),
    ("21", "", True),
    ("22", "", True),
    ("23", "", True),
    ("27", "", True),
    ("44", "", True),
    ("P0", "", True),
    ("42501", "ExecWithCheckOptions", True),
    ("54000", "index_form_tuple", True),
    ("54000", "index_form_tuple_context", True),
    ("54000", "_bt_check_third_page", True),
    ("54000", "GinFormTuple", True),
    ("54000", "spgdoinsert", True),
    ("54000", "brin_doupdate", True),
    ("54000", "make_tsvector", True),
    ("54000", "tsvectorin", True),
    ("54000", "pushValue", True),
    ("42601", "makepol", True),
    ("42601", "gettoken_query", True),
    ("42601", "gettoken_query_standard", True),
    ("42601", "gettoken_tsvector", True),
    ("42601", "prssyntaxerror", True),
    ("42601", "jsonpath_yyerror", True),
    ("42601", "flattenJsonPathParseItem", True),
    ("42601", "parse_ltree", True),
    ("42601", "parse_lquery", True),
)


def is_data_fault(state: str, routine: str) -> bool:
    """Goes by the first rule that matches. `routine` is psycopg's `diag.source_function`, or "" if that is unknown."""
    return next(
        (is_datas for start, source, is_datas in _RULES if state.startswith(start) and source in ("", routine)), False
    )
