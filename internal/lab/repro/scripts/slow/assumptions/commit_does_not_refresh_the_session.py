"""sluice.sqlalchemy overrides expire_on_commit, so code that reads its objects after db.commit() gets old values. No fault is needed.

Control: the function calls db.expire_all() itself, which is what SQLAlchemy's commit does by default.
"""

import _lab
from processes import until

SCHEMA = """CREATE TABLE orders (id int PRIMARY KEY, total int NOT NULL);
    CREATE TABLE lines (id serial PRIMARY KEY, order_id int NOT NULL REFERENCES orders, cents int NOT NULL);
    INSERT INTO orders VALUES (1, 100), (2, 100); INSERT INTO lines (order_id, cents) VALUES (1, 100), (2, 100);"""


def story(lab, control):
    from sqlalchemy import ForeignKey, create_engine
    from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column, relationship, sessionmaker

    from sluice.sqlalchemy import Database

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
        lines: Mapped[list[Line]] = relationship()

    def add_line(db, order_id: int, cents: int) -> int:
        order = db.get_one(Order, order_id)
        if len(order.lines) >= 20:
            raise ValueError("the order is full")
        db.add(Line(order_id=order_id, cents=cents))
        db.commit()
        if control:
            db.expire_all()
        order.total = sum(line.cents for line in order.lines)
        db.commit()
        return order.total

    pg = _lab.Postgres(lab, "shop", SCHEMA)
    sessions = sessionmaker(create_engine(pg.engine_url()), expire_on_commit=True)  # which is also the default
    with sessions() as db:
        alone = add_line(db, 1, 900)
    assert alone == 1000, alone

    lab.start(_lab.OUTSIDE)
    app = lab.app()
    tool = Database(app, sessions).reversible(
        undo=lambda db, result, order_id, cents: None, undo_leaves_trace=True, resources=["order/{order_id}"]
    )(add_line)
    app.start()
    app.run(lambda tx: tx.call("send_mail", {"order": str(tool(tx, 2, 900))}) and None)
    mailed = until(lambda: lab.stubs.orders("/mail"), 20)
    [(total, lines)] = pg.sql(
        "SELECT total, (SELECT sum(cents) FROM lines WHERE order_id = 2) FROM orders WHERE id = 2"
    )
    assert mailed and lines == 1000, (mailed, lines)
    return (
        total == lines and mailed == [str(lines)],
        f"a total of {alone}, as the same function stores with the same sessionmaker outside Sluice",
        f"the lines add up to {lines}, the stored total is {total}, and the mailed total is {mailed[0]}",
    )


_lab.main(story)
