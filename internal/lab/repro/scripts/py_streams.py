"""A LangChain agent whose model reads a stream where the adapter cannot see it."""

from langchain.agents import create_agent
from langchain_core.exceptions import IncompleteStreamError
from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessage
from langchain_core.outputs import ChatGeneration, ChatResult

import sluice
from cases import case, main, name
from sluice.langchain import SluiceMiddleware


class Joining(BaseChatModel):
    """Joins the pieces of its last answer as plain text. Its connection is lost before the end."""

    _llm_type = property(lambda _: "joining")

    def bind_tools(self, tools, **options):
        return self

    def _generate(self, messages, stop=None, run_manager=None, **options):
        if messages[-1].type == "tool":
            message = AIMessage("".join(["Paid. ", "Now I ", "will bo"]))
        else:
            message = AIMessage("", tool_calls=[{"name": "pay", "args": {}, "id": "1"}])
        return ChatResult(generations=[ChatGeneration(message=message)])


@case
def unreported_stream_is_cut():
    app = sluice.App()
    payments = app.records(name("payments"), int)

    @app.transactional
    def pay() -> None:
        """Pays for the trip."""
        payments["ada"] = 125

    middleware = SluiceMiddleware(app.client)
    agent = create_agent(Joining(), tools=[pay], middleware=[middleware])
    try:
        answer = middleware.invoke(agent, {"messages": "Pay, and then book."}, id=name("trip"))["messages"][-1].text
    except (sluice.AbortedError, IncompleteStreamError) as error:
        if "cut short" in str(error):
            return None
        raise
    return f"the payment has committed with the answer {answer!r}"


main()
