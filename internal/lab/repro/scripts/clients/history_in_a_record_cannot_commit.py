"""docs/frameworks.md: "To make the two atomic, keep the messages in a record."
That cannot commit once the agent has sent a mail.

The adapter tells the model "Held: ... {{sluice:...}} stands for its result",
and the gateway refuses a put with that text.
--control gives the agent a tool that is not held.
"""

import _models
import _rig
from launch import CONTROL

import sluice


def trial():
    app, told = sluice.App(_rig.dev()), {}
    chats = app.records("chats", list)

    def send_mail(text: str) -> None: ...

    tool = (
        app.read(resources=[])(send_mail)
        if CONTROL
        else app.irreversible(never_refuses=True, dedupe="key", key_lifetime=86400, resources=[])(send_mail)
    )
    url = _models.serve(
        lambda messages: "Done." if messages[-1]["role"] == "tool" else [("send_mail", '{"text": "Thanks"}')]
    )
    for framework in _models.FRAMEWORKS:
        try:
            app.run(lambda tx: chats.set(tx, framework, _models.run_agent(tx, framework, url, [tool], "Thank Ada.")))
            told[framework] = "committed"
        except sluice.CallError as error:
            print(f"{framework}: {error}")
            told[framework] = "aborted"
    return dict.fromkeys(_models.FRAMEWORKS, "committed"), told


_rig.main(trial)
