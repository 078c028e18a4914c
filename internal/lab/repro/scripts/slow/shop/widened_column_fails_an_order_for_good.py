"""A sluice.sqlalchemy function, on the engine of docs/sqlalchemy.md, has served ten orders. A migration widens a numeric column.
psycopg has prepared the query by then, and the next run would succeed. The control makes no migration."""

from decimal import Decimal

from _lab import SCHEMA, main


def story(lab, control):
    app = lab.start(
        schema=SCHEMA
        + "CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(12,2) NOT NULL); INSERT INTO accounts VALUES (1, 1000)"
    )
    from sqlalchemy import create_engine, orm

    from sluice.sqlalchemy import Database

    class Base(orm.DeclarativeBase): ...

    class Account(Base):
        __tablename__ = "accounts"
        id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
        balance: orm.Mapped[Decimal]

    shop = Database(app, orm.sessionmaker(create_engine(lab.url().replace("postgres://", "postgresql+psycopg://"))))

    def refund(db, result: None, id: int, amount: Decimal) -> None:
        db.get_one(Account, id, with_for_update=True).balance += amount

    @shop.reversible(undo=refund, undo_leaves_trace=False, resources=["account/{id}"])
    def charge(db, id: int, amount: Decimal) -> None:
        db.get_one(Account, id, with_for_update=True).balance -= amount

    @app.workflow
    def pay(tx) -> None:
        charge(tx, 1, Decimal("1.00"))

    app.start()
    for _ in range(10):
        pay.start().result()
    if not control:
        lab.sql("ALTER TABLE accounts ALTER balance TYPE numeric(14,2)")
    pay.options(id="order").start()
    state, reason = lab.state("order", 30)
    print(lab.cli("submissions", "retry", "order")[1])
    return state != "FAILED", "the order to commit, or to be parked", f"{state} {reason}"


main(story)
