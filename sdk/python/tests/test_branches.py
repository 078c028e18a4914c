import asyncio

from conftest import MAX_WAIT_SECONDS
from support import app, unique  # noqa: F401

import sluice

# ruff: noqa: F811


def test_a_branch_that_waits_for_its_turn_uses_up_no_attempt(async_client):
    async def main():
        full, ran = asyncio.Event(), []

        async def function(tx):
            ran.append(tx.branch)
            if len(ran) == 140:
                return
            if len(ran) == 128:
                full.set()
            await full.wait()
            raise ValueError("it has lost")

        await async_client.run(
            function, id="race", branches=140, max_attempts=1, begin_first=True, scope=["prize"], timeout=60
        )

    asyncio.run(main())


def test_a_losers_retraction_leaves_the_winners_text(async_client, order):
    shown, lost = [], asyncio.Event()

    def send(event):
        shown.clear() if isinstance(event, sluice.Retraction) else shown.append(event)

    async def function(tx):
        tx.provisional(send)(f"branch {tx.branch}")
        if tx.branch == 0:
            lost.set()
            await asyncio.Event().wait()
        await lost.wait()

    asyncio.run(async_client.run(function, id=order.id, branches=2))
    assert shown == ["branch 1"]


def test_a_second_try_retracts_once_for_all_its_branches(app):
    shown, tried, spoken, opened = [], [], asyncio.Event(), asyncio.Event()

    @app.workflow(name=unique(), branches=2)
    async def advise(tx) -> None:
        if tx.branch not in tried:
            tried.append(tx.branch)
            raise ConnectionError("the first try fails")
        if tx.branch == 1:
            await spoken.wait()
            tx.provisional(shown.append)
            opened.set()
            await asyncio.Event().wait()
        tx.provisional(shown.append)("Do not ship it.")
        spoken.set()
        await opened.wait()

    advise.start().result(MAX_WAIT_SECONDS)
    assert shown == [sluice.Retraction(), "Do not ship it."]
