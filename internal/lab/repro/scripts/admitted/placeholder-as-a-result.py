"""A workflow books a carrier that decides, mails booking.ref("id") and returns
it. The mail has the id, and the caller gets the raw
placeholder with no error, also when it asks again after the mail has gone.
--control: it returns a plain text."""

import time

import _lab
import _shop


def story(lab):
    import sluice

    web = _shop.Services()
    lab.configure(web.config)
    client = _lab.Cluster(lab).gateway().client()

    def ship(tx) -> str:
        waybill = tx.call("book", {"key": "o1"}).ref("id")
        tx.call("mail", {"key": waybill})
        return "shipped" if lab.control else waybill

    wanted = "shipped" if lab.control else "book-1"
    expected = f"the result '{wanted}', or a refusal with nothing booked"
    try:
        first = client.run(ship, id="ship", give_up_after=30).value
    except (sluice.SluiceError, TypeError, ValueError) as error:
        time.sleep(3)
        assert "placeholder" in str(error).lower(), error
        return not web.effects, expected, f"{error!r}, with the effects {web.effects}"
    assert _lab.until(lambda: web.made("mail"), 20)
    again = client.run(ship, id="ship", give_up_after=30).value
    return (
        first == again == wanted,
        expected,
        f"the result '{first}', then '{again}', and the mail says {web.made('mail')}",
    )


_lab.main(story)
