"""What the tests of an `App` share. They have a cluster of their own, so that no agent is given their functions."""

import asyncio
import inspect
import os
import uuid

import pytest
from conftest import MAX_WAIT_SECONDS

import sluice

GATEWAYS = os.environ.get("FUNCTIONS_GATEWAYS", "")
REVERSIBLE = {"dedupe": "key", "key_lifetime": 86400, "resources": [], "undo_leaves_trace": False}
HELD = {"dedupe": "key", "key_lifetime": 86400, "resources": [], "never_refuses": True}


def new_app(**options):
    return sluice.App(GATEWAYS, connect_timeout=MAX_WAIT_SECONDS, **options)


@pytest.fixture(scope="module")
def app():
    with new_app() as app:
        yield app


def unique():
    return "v" + uuid.uuid4().hex


def run(app, workflow, **options):
    """Runs a workflow in its own style."""
    if inspect.iscoroutinefunction(workflow):
        return asyncio.run(app.run_async(workflow, **options))
    return app.run(workflow, **options)


def paused(handle):
    status = handle.status(wait=MAX_WAIT_SECONDS)
    assert status.state == "PAUSED", status
    return status


class Table(list):
    """The cases of one test. `@table(expected)` adds a function, under its own name."""

    def __call__(self, *expected):
        return lambda function: self.append(pytest.param(function, *expected, id=function.__name__))
