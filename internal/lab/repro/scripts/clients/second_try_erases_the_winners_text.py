"""A submitted workflow races two branches, which stream to one `send`. On its second try the winner's first word is lost.

The slower branch opens its stream later, and sends the retraction that is meant for the last try. Nothing is sent again.
--control lets the first try succeed.
"""

import asyncio

import _rig
from launch import CONTROL

import sluice


def trial():
    app, screen, tried = sluice.App(_rig.dev()), [], set()

    def send(event):
        if isinstance(event, sluice.Retraction):
            screen.clear()
        else:
            screen.append(event)

    @app.workflow(branches=2)
    async def advise(tx) -> str:
        if not CONTROL and tx.branch not in tried:
            tried.add(tx.branch)
            raise ConnectionError("the first try fails")
        await asyncio.sleep(0.5 * tx.branch)
        show = tx.provisional(send)
        await asyncio.sleep(5 * tx.branch)  # the loser's model never says a word
        show("Do not ")
        await asyncio.sleep(1)
        show("ship it.")
        return "Do not ship it."

    return advise.start().result(), "".join(screen)


_rig.main(trial)
