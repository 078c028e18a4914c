"""A scripted model behind OpenAI's chat completions, on loopback."""

import json

import _lab


def scripted(calls, answer):
    """Returns a LangChain model that makes these calls, one in each turn, and then
    answers. Also returns the list of the results that it was shown."""
    from langchain_openai import ChatOpenAI

    shown = []

    def turn(path, headers, body):
        shown[:] = [m["content"] for m in body["messages"] if m["role"] == "tool"]
        message, reason = {"role": "assistant", "content": answer}, "stop"
        if len(shown) < len(calls):
            name, arguments = calls[len(shown)]
            call = dict(id=f"c{len(shown)}", type="function", function=dict(name=name, arguments=json.dumps(arguments)))
            message, reason = {"role": "assistant", "content": None, "tool_calls": [call]}, "tool_calls"
        return 200, dict(
            id=f"r{len(shown)}",
            object="chat.completion",
            created=1,
            model="scripted",
            choices=[dict(index=0, message=message, finish_reason=reason)],
            usage=dict(prompt_tokens=1, completion_tokens=1, total_tokens=2),
        )

    return ChatOpenAI(model="scripted", base_url=_lab.serve(turn) + "/v1", api_key="none"), shown
