"""A sluice.sqlalchemy function catches a duplicate key and returns, as a request handler does before its session closes.
Nothing was written. The control also calls db.rollback()."""

from _lab import SCHEMA, main


def story(lab, control):
    app = lab.start(schema=SCHEMA + "CREATE TABLE coupons (code text PRIMARY KEY); INSERT INTO coupons VALUES ('used')")
    from sqlalchemy import create_engine, exc, orm, text

    import sluice
    from sluice.sqlalchemy import Database

    shop = Database(app, orm.sessionmaker(create_engine(lab.url().replace("postgres://", "postgresql+psycopg://"))))

    def give_back(db, result: bool, customer: int, code: str) -> None:
        if result:
            db.execute(text("DELETE FROM coupons WHERE code = :code"), {"code": code})

    @shop.reversible(undo=give_back, undo_leaves_trace=False, resources=["customer/{customer}"])
    def redeem(db, customer: int, code: str) -> bool:
        try:
            db.execute(text("INSERT INTO coupons VALUES (:code)"), {"code": code})
        except exc.IntegrityError:
            if control:
                db.rollback()
            return False
        return True

    def attempt(code):
        try:
            return app.run(lambda tx: redeem(tx, 1, code), timeout=25, max_attempts=1).value
        except sluice.SluiceError as error:
            return f"{type(error).__name__}: {error}"

    app.start()
    first, second = attempt("used"), attempt("fresh")
    print(first, second, lab.cli("parked")[1], sep="\n")
    return (
        second is True,
        "False or a refusal, and then the same customer's next call to work",
        f"{str(first)[:170]} ... and then {str(second)[:200]}",
    )


main(story)
