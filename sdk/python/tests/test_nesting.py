"""A workflow's own code may not commit another, which would stand after an abort and be repeated by a repair."""

import asyncio

import pytest
from conftest import MAX_WAIT_SECONDS
from support import app, run, unique  # noqa: F401

import sluice

# ruff: noqa: F811


@pytest.mark.parametrize(
    "line",
    [
        "app.run(bill)",
        "tx.all(lambda _: app.run(bill, id=unique()))",
        "asyncio.run(app.run_async(bill))",
        "mail.start()",
        "mail.options(id=unique()).start()",
        "await app.run_async(bill)",
        "await asyncio.gather(mail.start_async())",
        "await asyncio.to_thread(app.run, bill)",
        "await tx.all(lambda _: mail.start_async())",
        "await app.transactional(lambda tx: app.run(bill))(tx)",
    ],
)
def test_it_is_refused(app, line):
    bill, mail = app.transactional(lambda tx: None), app.workflow(name=unique())(lambda tx: 1)
    names = dict(app=app, asyncio=asyncio, unique=unique, bill=bill, mail=mail)
    exec(f"{'async ' * line.startswith('await')}def sell(tx): {line}", names)
    with pytest.raises(sluice.SluiceError, match=r"would stand after an abort.*\(tx"):
        run(app, names["sell"])
    app.run(bill)


def test_what_has_a_life_of_its_own_may(app):
    mail, started = app.workflow(name=unique())(lambda tx: 1), []

    sold, tasks = asyncio.Event(), []

    async def serve():
        await sold.wait()
        started.append(await mail.start_async())

    async def sell(tx):
        tasks.append(asyncio.create_task(serve()))  # as a pool's task is made at its first use
        tx.after_commit(lambda: started.append(mail.start()))

    async def main():
        await app.run_async(sell)
        sold.set()
        await asyncio.gather(*tasks)

    asyncio.run(main())
    assert [handle.result(MAX_WAIT_SECONDS) for handle in started] == [1, 1]


def test_a_workflow_that_runs_apart_is_refused_too_after_the_one_that_made_its_task(app):
    mail, tasks = app.workflow(name=unique())(lambda tx: 1), []
    auditing, sold = asyncio.Event(), asyncio.Event()

    async def audit(tx):
        auditing.set()
        await sold.wait()
        await mail.start_async()

    async def sell(tx):
        tasks.append(asyncio.create_task(app.async_client.run(audit, id=unique())))
        await auditing.wait()

    async def main():
        await app.run_async(sell)
        sold.set()
        await asyncio.gather(*tasks)

    with pytest.raises(sluice.SluiceError, match="would stand after an abort"):
        asyncio.run(main())
