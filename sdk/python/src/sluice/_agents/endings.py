"""Why a model's response ended, in the words of each provider."""

import re
from collections.abc import Container

# How providers say that a model ended its own turn, in lower case. Others mean a token limit, a filter or an error.
_ANSWER_ENDINGS = {"stop", "end_turn", "stop_sequence", "eos", "eos_token", "complete", "completed"}
_CALL_ENDINGS = {"tool_calls", "tool_call", "tool_use", "function_call"}
# Gemini's reasons for a limit, a filter or an error. Other providers' native reasons may be any word at all.
_GEMINI_CUTS = (
    "MAX_TOKENS",
    "SAFETY",
    "RECITATION",
    "LANGUAGE",
    "OTHER",
    "BLOCKLIST",
    "PROHIBITED_CONTENT",
    "SPII",
    "MODEL_ARMOR",
    "IMAGE_SAFETY",
    "IMAGE_PROHIBITED_CONTENT",
    "IMAGE_RECITATION",
    "IMAGE_OTHER",
    "MALFORMED_FUNCTION_CALL",
    "MALFORMED_RESPONSE",
    "UNEXPECTED_TOOL_CALL",
    "TOO_MANY_TOOL_CALLS",
)

_NATIVE_CUTS = (*_GEMINI_CUTS, "pause_turn")  # which is Anthropic's, for a turn that must be continued

# A limit can end a call before its arguments, which then count as `{}`. And some providers complete the arguments.
CUT_CALLS = "a response with calls was cut short ({}), so their arguments may be incomplete"
CUT_ANSWER = "the model's last answer was cut short ({})"
EMPTY_ANSWER = "the model's last answer was empty or only commentary, or its provider refused the request"
NO_REASON = (
    "the model gave no reason for stopping, so its answer may have been cut short. "
    'A scripted model must say finish_reason="stop". If a server never gives a reason, end the agent at a final tool'
)
NO_ENDING = (
    "the model's stream was cut short, or gave no reason for its end. "
    "If its server never gives one, run the agent without streaming, and end it at a final tool"
)


def is_own_ending(ending: object, has_calls: bool) -> bool:
    """Reports whether a provider's reason for stopping, if it gave one, fits a whole response.

    A response that stopped to call a tool, and has no call, has lost that call on the way. Some servers give a reason
    in several chunks of a stream, and LangChain joins those, as in `tool_callsstop`. Each of them must then fit.
    """
    reasons = "|".join(_ANSWER_ENDINGS | _CALL_ENDINGS if has_calls else _ANSWER_ENDINGS)
    return not ending or bool(re.fullmatch(f"({reasons})+", str(ending).lower()))


def native_cut(choice: object) -> str | None:
    """LiteLLM says `tool_calls` of each response of Gemini's that has calls, and `stop` of a paused one.

    It keeps the real reason elsewhere, and so does OpenRouter.
    """
    native = member_of(member_of(choice, "provider_specific_fields") or choice, "native_finish_reason")
    return str(native) if native in _NATIVE_CUTS else None


def why_cut(ending: object, has_calls: bool) -> str | None:
    """Says why a response may not be whole. Calls need no reason, since their JSON shows where they end."""
    if not is_own_ending(ending, has_calls):
        return (CUT_CALLS if has_calls else CUT_ANSWER).format(ending)
    return None if ending or has_calls else NO_REASON


def why_dropped(item: object, dropped: Container[str]) -> str | None:
    """Finds an item of OpenAI's Responses API that waits for the client, if the framework drops items of its type.

    The words before it would pass for a final answer. A shell in one of OpenAI's containers waits for nobody.
    """
    kind = str(member_of(item, "type"))
    if kind in dropped and member_of(member_of(item, "environment"), "type") in (None, "local"):
        return (
            f"its provider has paused for an answer to its {kind}, which the framework drops. "
            "Make that tool a function, or one that the provider runs without asking"
        )
    return None


def member_of(response: object, name: str) -> object:
    """A provider's client gives the parts of a response as dicts or as objects."""
    return response.get(name) if isinstance(response, dict) else getattr(response, name, None)
