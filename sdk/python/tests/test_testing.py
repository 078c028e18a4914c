import asyncio
import threading
from datetime import UTC, datetime, timedelta

import pytest
from conftest import fetch

import sluice
from sluice.testing import Cluster, ClusterError

app = sluice.App("nowhere.invalid:1")
counts = app.records("counts", int)


def never(*_, **__):
    raise AssertionError("the real function has run")


@app.reversible(undo=never, undo_leaves_trace=False, dedupe="key", key_lifetime=86400, resources=[], version=2)
def charge(cents: int, currency: str = "EUR") -> str:
    return never()


@app.read(resources=[], version=2)
def price() -> int:
    return 500


@app.workflow
async def buy(tx: sluice.AsyncTx, prices: list[int]) -> list[str]:
    return [await charge(tx, cents) for cents in prices]


@app.workflow
def nightly(tx: sluice.Tx) -> None:
    counts.set(tx, "nights", counts.get(tx, "nights", 0) + 1)


@app.workflow
def gave_up_waiting(tx: sluice.Tx) -> bool:
    return tx.woke.timed_out


@pytest.fixture
def cluster(tmp_path):
    hour = (datetime.now(UTC).hour + 12) % 24
    (config := tmp_path / "sluice.toml").write_text(f"runtime.lease = '1m'\nschedules.nightly.cron = '0 {hour} * * *'")
    with Cluster(app, config=config) as cluster:
        yield cluster


@pytest.mark.parametrize("days", [3, 1])
def test_each_cluster_starts_empty_and_has_its_own_nights(cluster, days):
    cluster.skip(timedelta(days=days))
    assert app.run(lambda tx: counts.get(tx, "nights", 0)).value == days


def test_a_skip_times_a_stage_out_and_leaves_one_that_has_no_timeout(cluster):
    timed = gave_up_waiting.options(id="timed", after=sluice.SIGNAL, timeout=timedelta(days=7)).start()
    patient = gave_up_waiting.options(id="patient", after=sluice.SIGNAL).start()
    cluster.skip(timedelta(days=6))
    assert timed.status().state == "WAITING"
    cluster.skip(timedelta(days=1))
    assert timed.status().result is True
    app.signal("patient", "arrived")
    cluster.settle()
    assert patient.status().result is False


def test_a_fake_answers_refuses_and_is_undone(cluster):
    async def bank(cents, currency="EUR"):
        if len(charges.calls) == 1:
            raise sluice.Retry()
        if cents > 100:
            raise sluice.Refused("too much")
        return f"{cents} {currency}"

    async def buy_one():
        return await (await buy.start_async([5])).result_async()

    charges = cluster.fake(charge, bank)
    assert asyncio.run(buy_one()) == ["5 EUR"]
    with pytest.raises(sluice.FailedError, match="too much"):
        buy.start([7, 500]).result()
    cluster.settle()
    assert [call["cents"] for call in charges.calls] == [5, 5, 7, 500]
    assert [call["cents"] for call in charges.undone] == [7]


def test_an_error_in_a_fake_fails_the_test(cluster):
    cluster.fake(charge, lambda **_: 1 / 0)
    buy.start([5])
    with pytest.raises(ZeroDivisionError):
        cluster.settle()


def test_a_function_that_is_not_faked_does_not_run_and_fails_the_test(cluster):
    buy.start([5])
    with pytest.raises(ClusterError, match="neither faked charge nor"):
        cluster.settle()


def test_an_unfaked_call_that_is_still_owed_fails_the_test(tmp_path):
    (config := tmp_path / "sluice.toml").write_text("runtime.lease = '1m'")
    shop, over = sluice.App(), threading.Event()

    @shop.irreversible(never_refuses=True, dedupe="key", key_lifetime=86400, resources=[])
    def book() -> None: ...

    @shop.irreversible(never_refuses=True, dedupe="key", key_lifetime=86400, resources=[])
    def mail() -> None: ...

    with pytest.raises(ClusterError, match="neither faked mail nor"), Cluster(shop, config=config) as cluster:
        cluster.fake(book, over.wait)
        shop.run(lambda tx: [book(tx), mail(tx)] and None)
    over.set()


def test_a_function_that_is_named_as_real_runs(tmp_path):
    (config := tmp_path / "sluice.toml").write_text("runtime.lease = '1m'")
    with Cluster(app, config=config, real=[price]):
        assert app.run(lambda tx: price(tx)).value == 500


def test_what_does_not_settle_is_named(cluster):
    def down(**_):
        raise sluice.Retry("the bank is down")

    cluster.fake(charge, down)
    buy.options(id="order/1").start([5])
    with pytest.raises(ClusterError, match="order/1"):
        cluster.settle(timeout=0.1)


def test_mistakes_are_named(cluster, tmp_path):
    with pytest.raises(ClusterError, match="no tool named"):
        cluster.fake("chrage")
    with pytest.raises(ClusterError, match="uses records"):
        cluster.fake("counts.get")
    with pytest.raises(ClusterError, match="backwards"):
        cluster.skip(-1)
    with pytest.raises(ClusterError, match="stop it first"), Cluster(app):
        pass
    (wrong := tmp_path / "wrong.toml").write_text("schedules.s.cron = 'nightly'")
    with pytest.raises(ClusterError, match="wrong.toml: schedules.s.cron"), Cluster(config=wrong):
        pass
    with Cluster() as other:
        pass
    with pytest.raises(ClusterError, match="has stopped"):
        other.settle()


def test_a_submission_has_its_key_and_its_priority(cluster):
    buy.options(id="later", delay=3600, key="acme").options(priority="low").start([])
    shown = fetch(f"http://{cluster.gateway}/v1/GetSubmission", b'{"workflow": "later"}')
    assert (shown["key"], shown["priority"]) == ("acme", "LOW")
    with pytest.raises(ValueError, match="priority must be"):
        buy.options(priority="urgent")
