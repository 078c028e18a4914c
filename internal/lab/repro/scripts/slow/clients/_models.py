"""A scripted server of OpenAI's chat completions, on loopback."""

import json

import _rig


def serve(script):
    """`script` is given the request. It returns a final answer, or a list of calls, each a tool and the text of its arguments."""

    def answer(method, path, headers, body):
        request = json.loads(body)
        turn = script(request)
        message, reason = {"role": "assistant", "content": turn}, "stop"
        if not isinstance(turn, str):
            calls = [
                dict(id=f"c{len(request['messages'])}_{i}", type="function", function=dict(name=name, arguments=text))
                for i, (name, text) in enumerate(turn)
            ]
            message, reason = {"role": "assistant", "content": None, "tool_calls": calls}, "tool_calls"
        return 200, dict(
            id=f"r{len(body)}",
            object="chat.completion",
            created=1,
            model="scripted",
            choices=[dict(index=0, message=message, finish_reason=reason)],
            usage=dict(prompt_tokens=1, completion_tokens=1, total_tokens=2),
        )

    return _rig.service(answer) + "/v1"


def in_turns(*turns):
    """A model that plays some turns, and then answers. With no tools it only answers."""

    def script(request):
        done = sum(message["role"] == "assistant" for message in request["messages"])
        return turns[done] if request.get("tools") and done < len(turns) else "Done."

    return serve(script)
