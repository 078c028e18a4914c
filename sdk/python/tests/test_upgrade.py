"""A program for 0.2.0 fails at its first run with the line that it needs. Its data still works."""

import hashlib
import json
import os
import re
from contextlib import nullcontext

import pytest
from support import app, unique  # noqa: F401

import sluice
from sluice import sluice_pb2 as pb
from sluice._runs.assignment import digest
from sluice._wire import link

# ruff: noqa: F811


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("app.run(lambda: None)", "lambda tx: ..."),
        ("app.run(lambda n=1: None)", "lambda tx, n: ..."),
        ("@app.transactional\ndef ship(id): pass", "def ship(tx, id)"),
        ("@app.workflow\ndef sell(): pass", "def sell(tx)"),
        ("take('crate')", "take(tx, ...)"),
        ("price('crate')", "price(tx, ...)"),
        ("sell.submit('crate')", "sell.submit(tx, ...)"),
        ("sell.submit_async('crate')", ".submit(tx, ...)"),
        ("stock['crate']", ".get(tx, key)"),
        ("stock['crate'] = 1", "set(tx, key, value)"),
        ("'crate' in stock", ".get(tx, key)"),
        ("stock.items()", "find(tx)"),
        ("stock.get_async('crate')", ".get(tx, key)"),
        ("stock.get('crate', 0)", ".get(tx, ...)"),
        ("stock.find(prefix='c')", ".find(tx, ...)"),
        ("stock.update(crate=1)", ".update(tx, ...)"),
        ("stock.discard('crate')", ".discard(tx, ...)"),
        ("app.run(lambda tx: tx.step('plan', 1, int))", "@app.recorded"),
        ("app.reversible(undo=print, dedupe='key', resources=[])", "undo_leaves_trace=True"),
        ("from sluice import step", "@app.recorded"),
        ("sluice.recorded", "@app.recorded"),
        ("sluice.pure", "@app.recorded(pure=True)"),
        ("sluice.pause", "tx.pause(question)"),
        ("sluice.provisional", "tx.provisional(send)"),
        ("sluice.after_commit", "tx.after_commit("),
        ("sluice.bind", "tx.all("),
        ("sluice.to_thread", "await function(tx, ...)"),
    ],
)
def test_an_old_line_is_told_the_new_one(program, old, new):
    with pytest.raises((TypeError, ImportError, AttributeError), match=re.escape(new)):
        exec(old, dict(program))


@pytest.fixture(scope="module")
def program(app):
    @app.read(name=unique(), resources=[])
    def price(item): ...

    @app.transactional
    def take(tx, item): ...

    @app.workflow(name=unique())
    def sell(tx, item): ...

    return dict(sluice=sluice, app=app, stock=app.records(unique(), int), price=price, take=take, sell=sell)


def test_the_key_of_an_answer_is_as_it_was():
    parts = "question", '"Très bien? \\"\U0001f600"', "1"
    assert digest(*parts) == hashlib.sha256(json.dumps(parts).encode()).digest()[:16]


@pytest.mark.parametrize("declared", [False, True])
def test_stored_bytes_are_read_only_if_they_cannot_be_text(monkeypatch, declared):
    assert link.may_hold_text_bytes(pb.Lease(level=5, has_been_at_level3=True))
    monkeypatch.setattr(link, "may_hold_text_bytes", lambda lease: True)
    app = sluice.App(os.environ["FUNCTIONS_GATEWAYS"], connect_timeout=120, bytes_are_base64=declared)
    seals = app.records("old_seals", bytes)

    @app.workflow(name=f"remind_{declared}".lower())
    def remind(tx, seal: bytes) -> str:
        return seal.decode()

    with app:
        app.run(lambda tx: seals.set(tx, "a", b"PAID"))
        for read in remind.start(b"PAID").result, lambda: app.run(lambda tx: seals.get(tx, "a").decode()).value:
            with nullcontext() if declared else pytest.raises(sluice.SluiceError, match="bytes_are_base64"):
                assert read() == "PAID"
