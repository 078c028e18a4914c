"""An agent whose model is behind LiteLLM's proxy, for which a scripted server stands in."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from pydantic_ai import Agent
from pydantic_ai.models.openai import OpenAIChatModel
from pydantic_ai.providers.openai import OpenAIProvider

import sluice
from cases import case, main, name
from sluice.pydantic_ai import Recorded

CALL = {"id": "1", "type": "function", "function": {"name": "book", "arguments": "{}"}}
CUT = {
    "message": {"role": "assistant", "tool_calls": [CALL]},
    "finish_reason": "tool_calls",
    "provider_specific_fields": {"native_finish_reason": "MAX_TOKENS"},
}
DONE = {"message": {"role": "assistant", "content": "Booked."}, "finish_reason": "stop"}


class Proxy(BaseHTTPRequestHandler):
    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        choice = {"index": 0, **(DONE if request["messages"][-1]["role"] == "tool" else CUT)}
        completion = {"id": "1", "model": "gemini", "created": 1, "object": "chat.completion", "choices": [choice]}
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(completion).encode())


@case
def proxy_hides_a_token_limit():
    """A token limit ends a call before its arguments, and only the native reason says so."""
    app, server = sluice.App(), ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    bookings = app.records(name("bookings"), int)

    @app.transactional
    def book(seats: int = 99) -> None:
        bookings["ada"] = seats

    provider = OpenAIProvider(base_url=f"http://127.0.0.1:{server.server_port}/v1", api_key="unused")
    agent = Agent(OpenAIChatModel("gemini", provider=provider), tools=[book], capabilities=[Recorded()])
    try:
        app.run(lambda: agent.run_sync("Book two seats.").output)
    except sluice.AbortedError:
        return None
    return f"it has booked {app.run(app.transactional(lambda: bookings['ada'])).value} seats"


main()
