"""The shop's ERP runs every transaction at REPEATABLE READ, as Odoo does, and reprices 12,000 products in one statement.
A workflow's SQL read uses that table, so `tools check` used to give it a trigger of the guard's. No promise is open, and Sluice is not running.
Expected: time in proportion to the rows, and at most 20 times that of READ COMMITTED. --control uses READ COMMITTED."""

from _lab import need, verdict
from _shop import RESERVE, STOCK, Carrier, attempt, postgres, prepare, service
from launch import CONTROL

ROWS, LEVEL = 12000, "read committed" if CONTROL else "repeatable read"
pg, carrier = postgres(), Carrier()
pg.sql(
    STOCK
    + f"""CREATE TABLE prices (id int PRIMARY KEY, amount numeric(12,2) NOT NULL);
    INSERT INTO prices SELECT n, 10 FROM generate_series(1, {ROWS}) n"""
)


def reprice(rows, level):
    attempt(pg.url, "VACUUM")
    first = int(pg.sql("SELECT pg_current_xact_id()"))
    seconds, error = attempt(
        pg.url,
        f"SET default_transaction_isolation = '{level}'",
        "SET statement_timeout = '60s'",
        f"UPDATE prices SET amount = amount + 0.01 WHERE id <= {rows}",
    )
    return (
        seconds,
        f"{rows} rows in {seconds:.2f} s with {int(pg.sql('SELECT pg_current_xact_id()')) - first - 1} transaction ids {error}".strip(),
    )


unguarded = reprice(ROWS, LEVEL)
code, said = prepare(
    pg,
    service(pg.url)
    + carrier.config
    + RESERVE
    + """
tools.price = { service = "db", tier = "read", resources = ["prices/{id}"], request = { sql = "SELECT amount FROM prices WHERE id = $1", params = ["{id}"] } }
""",
)
need(code == 0, said)
usual, quarter, whole = reprice(ROWS, "read committed"), reprice(ROWS // 4, LEVEL), reprice(ROWS, LEVEL)
verdict(
    whole[0] < 20 * usual[0],
    f"at most 20 times the {usual[1]} of READ COMMITTED (before the guard: {unguarded[1]})",
    f"{quarter[1]}, and {whole[1]}, at {LEVEL} on {pg.version}",
)
