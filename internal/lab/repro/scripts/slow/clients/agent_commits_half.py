"""The known row agent-commits-half, for the OpenAI Agents SDK. A model debits, its next tool raises, and it says "Done".

The debit commits alone if the tool that raised is the framework's own function_tool, whose error the framework shows to the model.
--control makes that tool with Sluice's `tools`. The agent then ends, and nothing commits.
"""

import _models
import _rig
import agents
import openai
from launch import CONTROL

import sluice
from sluice.openai_agents import SluiceRunner, tools


def trial():
    app = sluice.App(_rig.Cluster().gateway)
    accounts = app.records("accounts", int)

    @app.transactional
    def debit(tx, cents: int) -> None:
        accounts.set(tx, "ada", -cents)

    def book(tx) -> None:
        raise RuntimeError("the carrier's client has crashed")

    booking = tools(book) if CONTROL else [agents.function_tool(lambda: book(None), name_override="book")]
    model = agents.OpenAIChatCompletionsModel(
        "scripted",
        openai.AsyncOpenAI(base_url=_models.in_turns([("debit", '{"cents": 50}')], [("book", "{}")]), api_key="none"),
    )
    try:
        app.run(
            lambda tx: (
                SluiceRunner()
                .run_sync(tx, agents.Agent(name="clerk", model=model, tools=[*tools(debit), *booking]), "Go.")
                .final_output
            )
        )
    except Exception as error:
        assert "crashed" in str(error)
        print("it did not commit:", error)
    return {}, app.run(lambda tx: accounts.find(tx)).value


_rig.main(trial)
