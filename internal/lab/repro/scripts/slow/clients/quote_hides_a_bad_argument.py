"""B1, B2. A bad address in a held Python function's argument is found only after the commit, if another field of it quotes a result.

`mail(letter: Letter)` has a validator for `to`. A letter to "ada" fails its call before the commit, as it should. If its text
quotes the booking's number, the whole argument goes unchecked: the booking is made, and the mail is parked.
--control quotes nothing.
"""

import _rig
import pydantic
from launch import CONTROL
from processes import until

import sluice


class Letter(pydantic.BaseModel):
    to: str
    text: str

    @pydantic.field_validator("to")
    def is_an_address(cls, to):
        assert "@" in to, "that is no address"
        return to


def trial():
    gateway, made = _rig.Cluster().gateway, []
    app, terms = sluice.App(gateway), dict(never_refuses=True, dedupe="none", resources=[])

    @app.irreversible(**terms)
    def book() -> str:
        return made.append("booking") or "T-1"

    @app.irreversible(**terms)
    def mail(letter: Letter) -> None:
        made.append("mail")

    def ship(tx):
        number = book(tx)
        tx.call(
            "mail", {"letter": {"to": "ada", "text": f"Your number is {'on its way' if CONTROL else number}"}}
        )  # as a model's catalog tool does

    app.start()
    try:
        app.run(ship)
    except sluice.SluiceError as error:
        print("it did not commit:", error)
    until(lambda: "Nothing is parked" not in _rig.cli(gateway, "parked"), 4)
    print(_rig.cli(gateway, "parked"))
    return [], made


_rig.main(trial)
