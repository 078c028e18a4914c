"""Runs the same random functions on a plain session and as tools. TestPythonSessionsActAsPlainOnes runs this."""

import contextlib
import os
import random
from dataclasses import dataclass

import pytest
from sqlalchemy import ForeignKey, create_engine, event, exc, select, text
from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column, relationship, sessionmaker

import sluice
from sluice.sqlalchemy import Database

URL = os.environ["ENGINE_URL"]
SEEDS = range(first := int(os.environ.get("FIRST_SEED", 0)), first + 400)
SCHEMA = """
    CREATE ROLE tenant;
    CREATE TABLE orders (id int PRIMARY KEY, total int NOT NULL DEFAULT 0, audits int NOT NULL DEFAULT 0);
    CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders INITIALLY DEFERRED, cents int,
        place int UNIQUE DEFERRABLE,
        author text DEFAULT current_user || coalesce(current_setting('app.tenant', true), ''));
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN UPDATE orders SET audits = audits + 1 WHERE id = NEW.order_id; RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON lines INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit();
    CREATE FUNCTION enter(region text) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.region', region, true)$$;
    CREATE TABLE news (id int);
    GRANT ALL ON orders, lines, news TO tenant"""
ROWS = "TRUNCATE lines, orders, news; INSERT INTO orders VALUES (1); INSERT INTO lines VALUES (1, 1, 100, 1)"
SETTINGS = """SELECT concat_ws('/', current_user, coalesce(current_setting('app.tenant', true), ''),
    coalesce(current_setting('app.region', true), ''), current_setting('lock_timeout'))"""


class Base(DeclarativeBase): ...


class Line(Base):
    __tablename__ = "lines"
    id: Mapped[int] = mapped_column(primary_key=True)
    order_id: Mapped[int] = mapped_column(ForeignKey("orders.id"))
    cents: Mapped[int]


class Order(Base):
    __tablename__ = "orders"
    id: Mapped[int] = mapped_column(primary_key=True)
    total: Mapped[int]
    audits: Mapped[int]
    lines: Mapped[list[Line]] = relationship()


observer, app, heard = create_engine(URL), sluice.App(), []


def sql(statement):
    with observer.begin() as connection:
        result = connection.exec_driver_sql(statement)
        return [tuple(row) for row in result] if result.returns_rows else None


def tables():
    return sql("TABLE orders ORDER BY id"), sql("TABLE lines ORDER BY id")


def add_up(db, order, _):
    order.total = sum(line.cents for line in order.lines)
    return order.total


def insert(db, values):
    db.execute(text(f"INSERT INTO lines VALUES ({values})"))


def insert_nested(db, _, number):
    with db.begin_nested():
        insert(db, f"{number if number % 2 else 1}, 1, 7")


def hear_news(db, _, number):
    """A transaction that has a snapshot hears none."""
    db.execute(text("SELECT 1"))
    sql(f"INSERT INTO news VALUES ({number})")
    return db.scalar(text("SELECT max(id) FROM news"))


def count_scraps(db, *_):
    db.execute(text("CREATE TEMPORARY TABLE IF NOT EXISTS scraps (id int) ON COMMIT DROP"))
    db.execute(text("INSERT INTO scraps VALUES (1)"))
    return db.scalar(text("SELECT count(*) FROM scraps"))


def say_no(*_):
    raise ValueError("too few in stock")


def send(statement):
    return lambda db, _, number: db.execute(text(statement.format(number))) and None


STEPS = {  # with their weights
    "add": (5, lambda db, _, number: db.add(Line(id=number, order_id=1, cents=number))),
    "add a twin": (1, lambda db, *_: insert(db, "1, 1, 1")),
    "add an orphan": (2, lambda db, _, number: db.add(Line(id=number, order_id=2, cents=1))),
    "adopt the orphans": (2, send("UPDATE lines SET order_id = 1")),
    "add at a taken place": (1, lambda db, _, number: insert(db, f"{number}, 1, 1, 1")),
    "add too large an order": (1, lambda db, _, number: db.add(Order(id=number, total=0, audits=2**40))),
    "add nested": (2, insert_nested),
    "add up": (4, add_up),
    "look": (4, lambda db, order, _: [order.total, order.audits]),
    "count": (2, lambda db, *_: len(db.scalars(select(Line)).all())),
    "flush": (2, lambda db, *_: db.flush()),
    "commit": (8, lambda db, *_: db.commit()),
    "roll back": (2, lambda db, *_: db.rollback()),
    "take a role": (2, send("SET LOCAL ROLE tenant")),
    "name a tenant": (1, send("SET LOCAL app.tenant = 't{}'")),
    "bind a tenant": (1, lambda db, *_: db.scalar(text("SELECT set_config(:name, 'b', true)"), {"name": "app.tenant"})),
    "enter a region": (1, send("SELECT enter('r{}')")),
    "set a time-out": (1, send("SET LOCAL lock_timeout = {}000")),
    "check at once": (1, send("SET CONSTRAINTS ALL IMMEDIATE")),
    "check late": (1, send("SET CONSTRAINTS ALL DEFERRED")),
    "show the settings": (4, lambda db, *_: db.scalar(text(SETTINGS))),
    "lock": (1, send("LOCK TABLE orders IN SHARE ROW EXCLUSIVE MODE")),
    "hear the news": (1, hear_news),
    "count scraps": (0.3, count_scraps),
    "say no": (0.3, say_no),
}


@dataclass
class Outcome:
    seen: list[str]
    padding: str


def play(db, steps: list[str], on_error: str, padding: int) -> Outcome:
    heard.clear()
    sql("DELETE FROM news")
    order, seen = db.get_one(Order, 1), []
    for number, step in enumerate(steps, 10):
        try:
            seen.append(repr(STEPS[step][1](db, order, number)))
        except (exc.IntegrityError, exc.DataError) as error:
            seen.append(type(error).__name__)
            if on_error == "raise":
                raise
            if on_error == "return":
                break
            db.rollback()
    return Outcome(seen, "x" * padding)


def take_role(*arguments):
    arguments[-1].exec_driver_sql("SET LOCAL app.tenant = 'hook'; SET LOCAL ROLE tenant")


def sessions_of(kind):
    engine = create_engine(URL, isolation_level=kind if kind.isupper() else "READ COMMITTED")
    sessions = sessionmaker(engine, expire_on_commit=kind != "no expiry", autoflush=kind != "no autoflush")
    if kind == "session takes a role":
        event.listen(sessions, "after_begin", take_role)
    if kind == "engine takes a role":
        event.listen(engine, "begin", take_role)
    if kind == "after_commit":
        event.listen(sessions, "after_commit", lambda db: db.in_nested_transaction() or heard.append(tables()))
    return sessions


EXACT = ["plain", "no expiry", "no autoflush", "session takes a role", "engine takes a role"]
KINDS = {kind: sessions_of(kind) for kind in [*EXACT, "after_commit", "REPEATABLE READ", "SERIALIZABLE"]}
TOOLS = {
    kind: Database(app, sessions).reversible(
        name=f"play_{number}",
        undo=lambda db, result, steps, on_error, padding: None,
        undo_leaves_trace=True,
        resources=[],
    )(play)
    for number, (kind, sessions) in enumerate(KINDS.items())
}


@pytest.fixture(scope="module", autouse=True)
def worker():
    sql(SCHEMA)
    with app:
        yield


def distinct_news():
    """An empty commit may call the listeners or not."""
    return [each for place, each in enumerate(heard) if each not in heard[:place]]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_function_does_what_it_does_on_a_plain_session_or_is_refused_with_no_effect(seed):
    dice = random.Random(seed)
    kind = dice.choice(list(KINDS))
    steps = dice.choices(list(STEPS), [weight for weight, _ in STEPS.values()], k=dice.randint(1, 16))
    arguments = steps, dice.choice(["roll back", "roll back", "raise", "return"]), dice.choice([0] * 19 + [300_000])
    print(kind, arguments)

    sql(ROWS)
    untouched, plain = tables(), None
    with contextlib.suppress(ValueError, exc.IntegrityError, exc.DataError, exc.InternalError), KINDS[kind]() as db:
        value = play(db, *arguments)
        if db.is_active:
            db.commit()
        plain = value.seen, tables(), distinct_news()

    sql(ROWS)
    try:
        seen = app.run(lambda tx: TOOLS[kind](tx, *arguments).seen, max_attempts=1).value
    except sluice.RefusedError as refusal:
        assert (tables(), heard) == (untouched, [])
        excuses = {
            "its result cannot be sent": arguments[2],
            "its writes were rolled back": arguments[1] == "return",
            "it begins a second transaction": kind not in EXACT or "count scraps" in steps,
        }
        assert plain is None or any(holds and refusal.reason.startswith(why) for why, holds in excuses.items())
    else:
        assert (seen, tables(), distinct_news()) == plain
