"""An invoice's `created` defaults to now(), and is left out of `columns`. Its `due` is
generated from that. One workflow, alone, inserts an invoice, reads it back and
books. The booking stands, while the invoice and the mail are parked.
--control: it does not read the invoice back."""

import time

import _shop
import database_lab

SCHEMA = """CREATE TABLE invoices (id text PRIMARY KEY, cents bigint NOT NULL, created timestamp(0) NOT NULL DEFAULT now(),
  due timestamp GENERATED ALWAYS AS (created + interval '30 days') STORED);"""
CONFIG = """
[records]
invoices = { service = "a", table = "invoices", key_columns = ["id"], columns = ["cents", "due"], own_keys = true }
""" + _shop.record_tools("invoices")


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def ship(tx):
        tx.call("put_invoices", {"key": "o1", "value": {"cents": 100}})
        due = "in 30 days" if control else tx.call("get_invoices", {"key": "o1"}).get("due")
        tx.call("book", {"key": "o1"})
        tx.call("mail", {"key": f"it is due {due}"})

    def parked():
        return [p["reason"] for p in lab.ask("ListParked").get("parked", [])]

    lab.stub("/set", stuck=["pay"])
    shipment = database_lab.Later(lambda: client.run(ship, id="ship"))
    database_lab.until(lambda: _shop.arrived(lab, "pay") or shipment.error, 30)
    if not _shop.arrived(lab, "pay"):
        return bool(shipment.error), "a refusal before the call", shipment.error
    time.sleep(1.2)  # the carrier's answer
    lab.stub("/set", stuck=[])
    database_lab.until(lambda: parked() or _shop.made(lab, "mail"), 30)
    bookings, invoices = _shop.made(lab, "pay"), db.sql("SELECT id FROM invoices")
    return (
        (bookings, invoices, parked()) == (["o1"], [("o1",)], []),
        "the booking and its invoice, with nothing parked",
        f"bookings {bookings}, invoices {invoices}, parked {parked()}",
    )


database_lab.main(story)
