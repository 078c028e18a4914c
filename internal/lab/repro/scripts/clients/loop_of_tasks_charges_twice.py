"""Under `separate_tasks`, a loop in LangGraph's functional API drops its calls from its prompt. Its model charges twice.

The loop asks its model in a `@task`, as LangGraph's guides do. --control asks it directly, and the workflow aborts.
"""

import _models
import _rig
from langchain_openai import ChatOpenAI
from langgraph.func import entrypoint, task
from langgraph.prebuilt import ToolNode
from launch import CONTROL

import sluice
from sluice.langchain import SluiceMiddleware, tools


def trial():
    app, middleware = sluice.App(_rig.dev()), SluiceMiddleware()
    owed = app.records("owed", int)

    @app.transactional
    def bill(tx, cents: int) -> None:
        owed.set(tx, "ada", owed.get(tx, "ada", 0) + cents)

    turns = iter([*[[("bill", '{"cents": 500}')]] * 2, "Done."])
    model = ChatOpenAI(model="scripted", base_url=_models.serve(lambda _: next(turns)), api_key="none")
    node = ToolNode(tools(bill))

    @task
    def ask(prompt):
        return model.invoke(prompt)

    @entrypoint()
    def clerk(state):
        while (reply := model.invoke(state["messages"]) if CONTROL else ask(state["messages"]).result()).tool_calls:
            node.invoke({"messages": [reply]})
        middleware.finish()
        return {"messages": [reply]}

    def work(tx):
        with sluice.separate_tasks():
            middleware.invoke(tx, clerk, {"messages": "Bill Ada."})

    try:
        app.run(work)
    except sluice.AbortedError as error:
        print(error)
    cents = app.run(lambda tx: owed.get(tx, "ada", 0)).value
    return "one charge, or an abort", "one charge, or an abort" if cents <= 500 else cents


_rig.main(trial)
