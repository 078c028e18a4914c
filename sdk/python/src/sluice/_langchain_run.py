"""Watches one run of a LangGraph graph through LangChain's callbacks, and says whether the graph finished.

Callbacks see what each model really answered, beneath every middleware and in every subgraph. The graph's state does
not show that: a middleware that gives up writes a message which looks just like a final answer.
"""

import copy
import itertools
import json
import re
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any
from uuid import UUID
from weakref import WeakKeyDictionary

from langchain_core.caches import BaseCache
from langchain_core.callbacks import BaseCallbackHandler
from langchain_core.globals import get_llm_cache, set_llm_cache
from langchain_core.language_models import BaseChatModel
from langchain_core.messages import (
    AIMessage,
    BaseMessage,
    ToolCall,
    ToolMessage,
    convert_to_messages,
    message_to_dict,
    messages_from_dict,
)
from langchain_core.outputs import ChatGeneration, Generation, LLMResult
from langchain_core.runnables import ensure_config
from langgraph.errors import ParentCommand
from langgraph.types import Command

from ._agent import CUT_CALLS, AgentRun, OpenCall, Turn, is_own_ending, member_of, quotes, running
from ._agent_steps import Step
from ._assignment import StepCodec, digest
from ._current import LANGGRAPH
from ._json import encode
from ._langchain_arguments import repeats_a_name
from ._run import Entry
from ._tx import BaseTx

ENDING_FIELDS = ("finish_reason", "stop_reason", "stopReason", "done_reason", "status")
MADE_ID_LENGTH = 9  # which is the only one that Mistral takes

catalog_call: ContextVar[str] = ContextVar("sluice.call_id", default="")
"""The id of the call of a catalog's tool that is being made, if it has one."""


@dataclass(frozen=True)
class _Asker:
    """What asks a model in a graph. A loop has the same in each of its turns."""

    nodes: tuple[str, ...]  # the node's name, and those of the nodes that enclose its graph
    offers_tools: bool
    wants_structure: bool  # by `with_structured_output`


@dataclass(frozen=True)
class _Place:
    """What may differ between the requests of one `_Asker`."""

    graph: UUID | None  # the task of the innermost graph
    tools: frozenset[str]  # that the model is offered


@dataclass
class _Exchange:
    asker: _Asker
    place: _Place
    turn: Turn
    response: AIMessage
    failures: dict[str, str] = field(default_factory=dict)  # by call id, the text of each result that is an error
    shown_failures: set[str] = field(default_factory=set)  # the ids of those that a model has read

    def goes_on_from(self, other: "_Exchange") -> bool:
        """Reports whether this request asks again in the loop and the conversation of an earlier one.

        Each prebuilt agent's node has the same name, and one node may run several agents. So another run of a graph
        counts only if its model has all the tools with which the first could have finished its work.
        """
        same_loop = self.place.graph == other.place.graph or self.place.tools >= other.place.tools
        return self.asker == other.asker and same_loop and self.turn.earlier >= other.turn.earlier


class GraphRun(AgentRun, BaseCallbackHandler):
    """A *task* is what LangChain calls a run: one execution of a graph, node, tool or model."""

    run_inline = raise_error = unwinds = True

    def __init__(self, tx: BaseTx):
        super().__init__(tx)
        self.asked: dict[str, Step] = {}  # by input, the latest model request that was not in the record
        self.heard_ending = False  # a response has said why it ended
        self.declared_finished = False  # by the graph's own code
        self.direct_tools: set[str] = set()  # that end an agent's loop
        self.node_tools: set[str] = set()  # that a `ToolNode` of the graph would run
        self.direct_node_tools: set[str] = set()  # those of them that have `return_direct`
        self.node_schemas: set[str] = set()  # those of them that are only a Pydantic class
        self.direct_calls: set[str] = set()  # the ids of the calls that have run a tool with `return_direct`
        self._askers: dict[UUID, tuple[_Asker, _Place]] = {}  # for each model's task
        self._exchanges: list[_Exchange] = []
        self._answered: set[str] = set()  # the ids of the calls for which any node has given a result
        self._results: set[tuple[str, str]] = set()  # the id and text of each that a node or a prompt has had
        self._awaited: dict[str, str] = {}  # by id, the type of each request that is no tool call and has no answer
        self._responses: dict[str | None, AIMessage] = {}  # by message id, the latest last
        self._model_failure: BaseException | None = None  # of the latest request
        self._parents: dict[UUID, UUID | None] = {}
        self._nodes: dict[UUID, str] = {}  # the names of the tasks that a graph started
        self._prompted: dict[UUID, list[BaseMessage]] = {}  # for each model's task
        self._requesters: dict[str | None, UUID] = {}  # for each call id, the model's task
        self._decided: list[tuple[UUID | None, Entry]] = []  # each call, with the task that decided to make it
        self._tool_tasks: dict[str, UUID] = {}  # for each call id, the latest task that ran it
        self._changes: set[str] = set()  # the ids of the models' calls that changed something
        self._returned: dict[str, str] = {}  # by call id, the text that each tool returned
        self._requested: dict[str, ToolCall] = {}  # by id
        self._shown: set[str] = set()  # the ids of changes whose results a model has read
        self._quoted: set[str] = set()  # the ids of the calls whose results it has read within another message
        self._malformed: set[str] = set()  # the ids of the calls that LangChain could not parse
        self._before_pause: set[str | None] = set()  # the ids of the responses at the latest static interrupt
        self._lost_work: str | None = None
        self._objection: str | None = None  # any other reason why the run must not go on

    def makes(self, framework: str, call: Any) -> bool:
        """A graph within this one inherits its callbacks. But in a tool, only the middleware sees how an agent ends."""
        if framework != LANGGRAPH:
            return False
        ids = {task: id for id, task in list(self._tool_tasks.items())}
        task = getattr(call.get("callbacks"), "parent_run_id", None)
        enclosing = [ids[task] for task in self._ancestors(task) if task in ids]
        return all(id in self._uses or id not in self._requesters for id in enclosing[:-1])

    def on_chain_start(self, serialized: Any, inputs: Any, *, run_id: UUID, **details: Any) -> None:
        self._parents[run_id] = details.get("parent_run_id")
        if any(tag.startswith("graph:step:") for tag in details.get("tags") or []):
            self._nodes[run_id] = details.get("name") or ""

    def on_chain_end(self, outputs: Any, *, run_id: UUID, **details: Any) -> None:
        """A subgraph may keep its messages to itself."""
        if run_id not in self._nodes:
            return
        updates = list(outputs.values()) if isinstance(outputs, dict) else getattr(outputs, "messages", outputs)
        with suppress(ValueError, KeyError):  # a node's own data may only look like a message
            for result in _results_in(updates):
                if self._is_new(result):
                    self.note_status(result)
                    if result.status != "error":
                        self._answered.add(result.tool_call_id)

    def note_status(self, result: ToolMessage) -> None:
        """Notes whether a call has failed. A hook may try it again, so its latest result counts."""
        id = result.tool_call_id
        if exchange := next((one for one in reversed(self._exchanges) if id in _call_ids([one.response])), None):
            if result.status == "error":
                exchange.failures[id] = result.text
            else:
                exchange.failures.pop(id, None)

    def _is_new(self, result: ToolMessage) -> bool:
        """A node may return all its messages, and some models reuse ids."""
        is_new = (result.tool_call_id, result.text) not in self._results
        self._results.add((result.tool_call_id, result.text))
        return is_new

    def on_tool_start(self, serialized: Any, input_str: str, *, run_id: UUID, **details: Any) -> None:
        self._parents[run_id] = details.get("parent_run_id")
        if id := details.get("tool_call_id"):
            if self._is_decider(self._tool_tasks.get(id)):
                self._lost_work = "a tool was run again after it had changed something through Sluice"
            self._tool_tasks[id] = run_id
            self.note_begun(id)

    def on_tool_end(self, output: Any, **details: Any) -> None:
        self._returned |= {result.tool_call_id: result.text for result in _results_in(output)}

    def on_chat_model_start(self, serialized: Any, messages: Any, *, run_id: UUID, **details: Any) -> None:
        self._parents[run_id] = details.get("parent_run_id")
        self._prompted[run_id] = [message for prompt in messages for message in prompt]
        nodes = [task for task in self._ancestors(run_id) if task in self._nodes]
        tools = frozenset(map(_tool_name, (details.get("invocation_params") or {}).get("tools") or []))
        wants_structure = "ls_structured_output_format" in (details.get("options") or {})
        self._askers[run_id] = (
            _Asker(tuple(self._nodes[task] for task in nodes), bool(tools), wants_structure),
            _Place(self._parents[nodes[0]] if nodes else None, tools),
        )
        for prompt in messages:
            self._note_shown(prompt)
        self.check()

    def _note_shown(self, prompt: Sequence[BaseMessage]) -> None:
        """Takes what a model is about to read. If that says that a change failed, the model would make it again.

        Sluice cannot tell what other words mean, so the model must be shown the tool's own.
        """
        for result in _latest_results(prompt):
            if not self._changed(result.tool_call_id):
                continue
            if result.status == "error":
                self._lost_work = "a tool reported an error after it had changed something through Sluice"
            elif result.text != self._returned.get(result.tool_call_id):
                self._objection = (
                    "the result of a call that changes something was replaced, so the model cannot know what it did. "
                    "Let middleware pass such a result on as it is, or reject the call before it is made"
                )
        for message in prompt:
            if isinstance(message, ToolMessage):
                self._is_new(message)
            for id in _answer_ids(message):
                self._awaited.pop(id, None)
            if isinstance(message, ToolMessage) and message.text == self._returned.get(message.tool_call_id):
                self._shown.add(message.tool_call_id)
        results = [(message.tool_call_id, message.text) for message in prompt if isinstance(message, ToolMessage)]
        for id in self._returned.keys() - self._shown - self._quoted:
            if self._changed(id) and any(_quotes_whole(message.text, self._returned[id]) for message in prompt):
                self._quoted.add(id)
        for exchange in self._exchanges:
            for id in exchange.failures.keys() - exchange.shown_failures:
                if any(_quotes_whole(message.text, exchange.failures.get(id, "")) for message in prompt):
                    exchange.shown_failures.add(id)
        latest = [result.tool_call_id for result in _latest_results(prompt)]
        self.note_shown(results, [message.text for message in prompt], latest)

    def _changed(self, call_id: str) -> bool:
        return call_id in self._changes or self._is_decider(self._tool_tasks.get(call_id))

    def _note_requested(self, response: AIMessage) -> None:
        """Takes a model's calls. If a change's result was dropped from its prompt, it may ask for that change again."""
        requested = self._requested.copy()
        unread = [requested[id] for id in requested.keys() - self._shown if self._changed(id)]
        for call in response.tool_calls:
            if any((call["name"], call["args"]) == (made["name"], made["args"]) for made in unread):
                self._objection = f"the model asked for {call['name']} again, and had not been shown the first result"
            id = call["id"] or ""
            self._requested[id] = copy.deepcopy(call)
            self._tool_tasks.pop(id, None)  # some models reuse ids
            self._changes.discard(id)
            self._shown.discard(id)
            self._quoted.discard(id)
            self._answered.discard(id)
            self.direct_calls.discard(id)
        if repeats_a_name(response):
            self._objection = "the arguments of a model's call have the same name twice, and LangChain keeps only one"

    def on_llm_error(self, error: BaseException, **details: Any) -> None:
        self._model_failure = error

    def on_llm_end(self, response: LLMResult, *, run_id: UUID, **details: Any) -> None:
        self._model_failure = None
        message = getattr(response.generations[0][0], "message", None)
        if isinstance(message, AIMessage):
            prompt = self._prompted.pop(run_id, [])
            _name_malformed_calls(message, prompt)
            self._responses.pop(message.id, None)
            self._responses[message.id] = message.model_copy()
            self._requesters |= {call["id"]: run_id for call in message.tool_calls}
            self._note_requested(message)
            self._awaited |= _other_requests(message)
            for id in _answer_ids(message):  # the provider has made that call itself
                self._awaited.pop(id, None)
            self.heard_ending |= has_ending(message.response_metadata)
            if message.tool_calls and (ending := _foreign_ending(message)):
                self._objection = CUT_CALLS.format(ending)
            calls = [(call["id"] or "", call["name"]) for call in message.tool_calls]
            malformed = [(call["id"] or "", call["name"] or "a tool") for call in message.invalid_tool_calls]
            self._malformed = self._malformed.difference(id for id, _ in calls).union(id for id, _ in malformed)
            results = [shown.tool_call_id for shown in prompt if isinstance(shown, ToolMessage)]
            turn = self.note_response(calls + malformed, _call_ids(prompt), results, run_id)
            if origin := self._askers.pop(run_id, None):
                own = message.model_copy(update={"tool_calls": copy.deepcopy(message.tool_calls)})
                self._exchanges.append(_Exchange(*origin, turn, own))

    def started_separately(self, first: Turn, second: Turn) -> bool:
        """Finds where the paths to two model requests part. At two nodes, a graph chose both, and not code."""
        if first.agent is not second.agent:
            return super().started_separately(first, second)
        shared = set(self._ancestors(first.place))
        own = [task for task in self._ancestors(second.place) if task not in shared]
        return bool(own) and own[-1] not in self._nodes

    def on_chain_error(self, error: BaseException, *, run_id: UUID, **details: Any) -> None:
        """Notes a task that fails after a change was decided within it.

        A node charges and then raises. A retry policy would charge again, and an error handler would keep half of
        the node's work. The charge has no id by which to know it again. So the workflow cannot commit, but the
        error goes on its way, and reaches the caller if nothing handles it.
        """
        if self._is_decider(run_id) and not isinstance(error, ParentCommand):  # which is how a handoff travels
            self._lost_work = f"a node or tool failed with {error!r} after it had changed something through Sluice"

    def on_tool_error(self, error: BaseException, *, run_id: UUID, **details: Any) -> None:
        self.on_chain_error(error, run_id=run_id)

    def check(self) -> None:
        if self._lost_work:
            self.refuse(f"{self._lost_work}. Retry only the part that fails, in a node of its own")
        if self._objection:
            self.refuse(self._objection)
        super().check()

    def note_call(self, entry: Entry) -> None:
        """A model decided on a call of the catalog's tool that it asked for. Any other call is its own task's."""
        task = getattr(ensure_config().get("callbacks"), "parent_run_id", None)
        self._decided.append((self._requesters.get(catalog_call.get(), task), entry))

    def _is_decider(self, task: UUID | None) -> bool:
        """Reports whether it was decided within a task to change something."""
        return self.all.changed(entry for own, entry in list(self._decided) if task in set(self._ancestors(own)))

    def note_change(self, call_id: str) -> None:
        self._changes.add(call_id)

    def note_result(self, result: ToolMessage) -> None:
        self._returned[result.tool_call_id] = result.text

    def _ancestors(self, task: UUID | None) -> Iterator[UUID]:
        while task is not None:
            yield task
            task = self._parents.get(task)

    def calls_to_show(self, conversations: Sequence[Sequence[BaseMessage]]) -> list[dict[str, Any]]:
        """Takes the messages of an interrupted graph and its subgraphs, and returns what a person is asked about.

        That is each call that may be made next, as the state has it, since a node may have rewritten it, and the
        calls of the latest turn if all are made. A model's call that no state has may be waiting elsewhere, or have
        just been made there. Or it is a structured output, which is never made, so it must not displace any other.
        """
        messages = [message for conversation in conversations for message in conversation]
        calls: list[ToolCall] = []
        for conversation in conversations:
            calls += [call for call in _unanswered(conversation) if call not in calls]  # a subgraph has copies
        known, ids = {message.id for message in messages}, {call["id"] for call in calls}
        recent = set() if calls else self._responses.keys() - self._before_pause
        self._before_pause = set(self._responses)
        elsewhere = [
            call
            for response in self._responses.values()
            for call in response.tool_calls
            if response.id not in known and call["id"] not in ids
            if response.id in recent or not self.all.turns[call["id"] or ""].begun
        ]
        if (last := last_ai_message(messages)) and not any(call in calls for call in last.tool_calls):
            calls += last.tool_calls
        elsewhere = [call for call in elsewhere if call not in calls]
        calls += sorted(elsewhere, key=lambda call: encode([call["name"], call["args"]]))  # branches end in any order
        return [{"tool": call["name"], "arguments": call["args"]} for call in calls]

    def require_finished_agent(self, state: Any) -> None:
        """Aborts unless the last message that claims to be a model's is one, and is final."""
        last = last_ai_message(state["messages"])
        if last is None or last.id not in self._responses:
            self._require(f"it stopped with {last.text[:200] if last else ''!r}, which the model did not say")
        else:
            self._require(self._why_not_final(self._responses[last.id], state))

    def require_finished_graph(self, state: Any) -> None:
        """Aborts unless the last response of a model is final. A graph's own code may add messages after that."""
        self.check()
        messages = state["messages"]
        own = [self._responses[message.id] for message in messages if message.id in self._responses]
        # Without responses, the graph is only code, or reaches its model without LangChain.
        last = last_ai_message(own or list(self._responses.values()) or messages)
        if self._model_failure is not None:
            self._require(f"its last model request failed with {self._model_failure!r}")
        elif last is not None:
            self._require(self._why_not_final(last, state))
        for kind in self._awaited.values():
            self._require(f"its provider has paused for an answer to its {kind}, and no model was given one")
        self._require(self._why_left_open(messages) or self._why_cut_off(state))

    def _why_cut_off(self, state: Any) -> str | None:
        """Finds a loop whose last response was no answer, although another model has spoken since.

        A model debits, and asks for the credit. Its loop is at a limit and drops that call, and a later node writes
        a letter. A hook may discard a response too, but then the same node asks again in the same conversation.
        """
        for index, last in enumerate(self._exchanges):
            if any(later.goes_on_from(last) for later in self._exchanges[index + 1 :]):
                continue
            if last.turn.begun:
                if tool := self._failed_call(last):
                    return f"the call of {tool} in a loop's last turn failed, and its model was not asked again"
                if tool := self._unread_change(last):
                    return f"no model was shown the result of {tool}, and the one that asked for it was not asked again"
                continue
            earlier = (one for one in self._exchanges[:index] if one.asker == last.asker)
            in_loop = any(last.turn.knows(one.turn) for one in earlier)
            response, calls = last.response, last.response.tool_calls
            if (in_loop or last.asker.offers_tools) and (ending := _foreign_ending(response)):
                return f"a model's last answer was cut short ({ending})"
            if last.asker.wants_structure:
                continue
            if in_loop and not (calls or response.invalid_tool_calls or _has_answer(response)):
                return "a model's last answer was empty, or only commentary"
            kept = next((message for message in state["messages"] if message.id == response.id), response)
            for call in calls:
                if call["id"] in self._answered or self._is_output(call, state):
                    continue
                # Otherwise the call may be how a router has answered, which only the graph's code reads.
                if in_loop or call["name"] in self.node_tools or not _call_ids([kept]):
                    return f"the model's call of {call['name']} was never made, and the model was not asked again"
        return None

    def _failed_call(self, last: _Exchange) -> str | None:
        """Finds a failure that no model has heard of, or one in a turn with a direct tool, which is no answer."""
        calls = {call["id"] or "": call["name"] for call in last.response.tool_calls}
        is_direct = self.direct_calls.intersection(calls) or self.direct_node_tools.intersection(calls.values())
        return next((calls[id] for id in sorted(last.failures) if is_direct or id not in last.shown_failures), None)

    def _unread_change(self, last: _Exchange) -> str | None:
        """Finds a change in a loop's last turn that no model has heard of, unless that turn was meant to end it."""
        calls = {call["id"] or "": call["name"] for call in last.response.tool_calls}
        answered_by_code = (calls.keys() & self._answered) - self._tool_tasks.keys()  # as a structured output is
        if answered_by_code or (self.direct_tools | self.direct_node_tools).intersection(calls.values()):
            return None
        unread = (calls.keys() & self._returned.keys()) - self._shown - self._quoted - self.direct_calls
        return next((calls[id] for id in sorted(unread) if self.all.turns[id] is last.turn and self._changed(id)), None)

    def _is_output(self, call: ToolCall, state: Any) -> bool:
        """Reports whether a call is the state's structured response. Another node may have put that there."""
        output, name = state.get("structured_response"), call["name"]
        if output is None or call["id"] in self._tool_tasks:
            return False
        if name in self.node_tools:
            return name in self.node_schemas and name == type(output).__name__
        fields = set(output if isinstance(output, Mapping) else getattr(output, "__dict__", ()))
        given = set(call["args"])
        return name == type(output).__name__ or fields == given or (bool(fields) and fields < given)

    def _why_left_open(self, messages: Sequence[BaseMessage]) -> str | None:
        """Finds a loop that was cut off, after which another model, such as one that writes titles, spoke last.

        Or a malformed call, which `ToolNode` passes over without a word while it runs the rest of the turn.
        """
        answered: set[str] = set()  # since each id's latest use
        for message in messages:
            answered.difference_update(_call_ids([self._responses.get(message.id, message)]))
            if isinstance(message, ToolMessage):
                answered.add(message.tool_call_id)
        for message in messages:
            for call in message.tool_calls if isinstance(message, AIMessage) else []:
                if call["id"] not in answered and not self.was_made(call["id"] or "", call["name"]):
                    return f"the model's call of {call['name']} was never made"
            if isinstance(message, AIMessage) and message.id in self._responses:
                for malformed in message.invalid_tool_calls:
                    self.note_begun(malformed["id"] or "")

        def was_handled(call: OpenCall) -> bool:
            """A graph may run a tool without the middleware, or answer a call with its own code."""
            handled = call.id in answered or call.id in self._tool_tasks
            return handled and not call.id_reused and call.id not in self._malformed

        return self.why_left_open(was_handled)

    def _require(self, objection: str | None) -> None:
        if objection and not self.declared_finished:
            self.refuse(
                f"the agent did not finish: {objection}. "
                "If your own code decides when the work is done, call SluiceMiddleware.finish() there"
            )

    def _why_not_final(self, response: AIMessage, state: Any) -> str | None:
        if ending := _foreign_ending(response):
            return f"the model's last answer was cut short ({ending})"
        if response.invalid_tool_calls:
            return "the model's last tool call was malformed"
        tools = {call["name"] for call in response.tool_calls}
        if response.additional_kwargs.get("refusal") or not (tools or _has_answer(response)):
            return "the model's last answer was empty or only commentary, or its provider refused the request"
        if (
            tools
            and not tools & self.direct_tools
            and not any(self._is_output(call, state) for call in response.tool_calls)
        ):
            return f"the model did not answer after it had asked for {', '.join(sorted(tools))}"
        if not all(self.was_made(call["id"] or "", call["name"]) for call in response.tool_calls):
            return "a call of its last turn was never made"
        if self.unseen_refusal:
            return f"the model was not told that {self.unseen_refusal}"
        results = {result.tool_call_id: result for result in state["messages"] if isinstance(result, ToolMessage)}
        for call in response.tool_calls:
            if call["id"] in results and results[call["id"]].status == "error":
                return f"the call of {call['name']} in its last turn failed"
        return None


def _tool_name(tool: object) -> str:
    """Takes a tool in its provider's format. One without a name, such as a hosted search, stands for itself."""
    return str(member_of(member_of(tool, "function") or tool, "name") or tool)


def _quotes_whole(text: str, result: str) -> bool:
    """A result of one word, such as "ok", is not quoted by a word that contains it, such as "token"."""
    if re.fullmatch(r"\w+", result, re.ASCII):
        return bool(re.search(rf"(\b|\\[nrt]){result}\b", text, re.ASCII))
    return quotes(text, result)


def _name_malformed_calls(response: AIMessage, prompt: Sequence[BaseMessage]) -> None:
    """Gives an id to each malformed call that has none, since `create_agent` tells a model only of those that have one.

    The id follows from the prompt, so that a repair's later requests are the same.
    """
    for index, call in enumerate(response.invalid_tool_calls):
        if not call["id"]:
            call["id"] = digest(str(index), *(message.text for message in prompt)).hex()[:MADE_ID_LENGTH]


def has_ending(metadata: Mapping[str, Any]) -> bool:
    return any(metadata.get(name) for name in (*ENDING_FIELDS, "normalized_finish_reason", "finish_state"))


def _foreign_ending(response: AIMessage) -> str | None:
    """Says what ended a response, if its model did not."""
    for name in ENDING_FIELDS:
        ending = response.response_metadata.get(name)
        if not is_own_ending(ending, bool(response.tool_calls or response.invalid_tool_calls)):
            return f"{name} is {ending!r}"
    return None


def _has_answer(response: AIMessage) -> bool:
    """Commentary is what a model says while it is still working."""

    def phase(block: Any) -> object:
        return isinstance(block, dict) and (block.get("phase") or (block.get("extras") or {}).get("phase"))

    blocks = [response.content] if isinstance(response.content, str) else response.content
    said = [block for block in blocks if phase(block) != "commentary"]
    return bool(response.model_copy(update={"content": said}).text.strip())


def _blocks(message: BaseMessage) -> Iterator[dict[str, Any]]:
    """Yields the provider's own items in a message, wherever its `output_version` has put them."""
    for block in [
        *(message.content if isinstance(message.content, list) else []),
        *(message.additional_kwargs.get("tool_outputs") or []),
    ]:
        if isinstance(block, dict):
            yield block.get("value", {}) if block.get("type") == "non_standard" else block


def _other_requests(response: AIMessage) -> dict[str, str]:
    """Returns the type of each item that waits for an answer and is no tool call, by id. LangChain answers none."""
    calls = {call["id"] for call in (*response.tool_calls, *response.invalid_tool_calls)}
    requests = {}
    for block in _blocks(response):
        kind = str(block.get("type"))
        id = block.get("id") if kind.endswith("_request") else kind.endswith("_call") and block.get("call_id")
        if id and id not in calls and block.get("execution") != "server":
            requests[str(id)] = kind
    return requests


def _answer_ids(message: BaseMessage) -> Iterator[str]:
    """Yields the ids of the calls and requests that a message answers."""
    if isinstance(message, ToolMessage):
        yield message.tool_call_id
    for block in _blocks(message):
        if str(block.get("type")).endswith(("_output", "_response")):
            yield str(block.get("approval_request_id") or block.get("call_id"))


def _unanswered(messages: Sequence[BaseMessage]) -> list[ToolCall]:
    calls: list[ToolCall] = []
    for message in messages:
        if isinstance(message, AIMessage):
            calls += message.tool_calls
        elif isinstance(message, ToolMessage):
            calls = [call for call in calls if call["id"] != message.tool_call_id]
    return calls


def _results_in(output: Any) -> list[ToolMessage]:
    """Returns the results that a tool has returned, directly or in a `Command`."""
    if isinstance(output, list | tuple):
        return [result for item in output for result in _results_in(item)]
    if isinstance(output, Command):
        update = output.update
        return _results_in(list(update.values()) if isinstance(update, dict) else getattr(update, "messages", update))
    if isinstance(output, dict) and output.keys() >= {"role", "content", "tool_call_id"}:
        return _results_in(convert_to_messages([output]))
    return [output] if isinstance(output, ToolMessage) else []


def _call_ids(prompt: Sequence[BaseMessage]) -> list[str]:
    return [call["id"] or "" for message in prompt if isinstance(message, AIMessage) for call in message.tool_calls]


def _latest_results(messages: Sequence[BaseMessage]) -> list[ToolMessage]:
    """Returns the tool results that follow the model's last message."""
    since = itertools.takewhile(lambda message: not isinstance(message, AIMessage), reversed(messages))
    return [message for message in since if isinstance(message, ToolMessage)]


def last_ai_message(messages: Sequence[BaseMessage]) -> AIMessage | None:
    return next((message for message in reversed(messages) if isinstance(message, AIMessage)), None)


class ModelRecord(BaseCache):
    """Makes each model request within a workflow a recorded step.

    LangChain's cache is the one place that every chat model consults, whichever node or middleware calls it.
    Outside a workflow, this only passes requests on to the cache that it replaced.
    """

    def __init__(self, replaced: BaseCache | None):
        self._replaced = replaced

    @classmethod
    def install(cls) -> None:
        cache = get_llm_cache()
        if not isinstance(cache, cls):
            set_llm_cache(cls(cache))
        setattr(BaseChatModel, "_get_llm_string", _describe_request)  # noqa: B010

    def lookup(self, prompt: str, llm_string: str) -> Sequence[Generation] | None:
        run = running()
        if run is None:
            return self._replaced.lookup(prompt, llm_string) if self._replaced else None
        key = _key(prompt, llm_string)
        if key is None or not isinstance(run, GraphRun):
            return None
        run.asked[key] = step = Step(run.tx, "model", key, _GENERATIONS, prompt)
        generations: Sequence[Generation] | None = step.result
        return generations

    def update(self, prompt: str, llm_string: str, return_val: Sequence[Generation]) -> None:
        run = running()
        if run is None:
            if self._replaced:
                self._replaced.update(prompt, llm_string, return_val)
        elif isinstance(run, GraphRun) and (step := run.asked.pop(_key(prompt, llm_string) or "", None)):
            step.store(return_val)

    async def alookup(self, prompt: str, llm_string: str) -> Sequence[Generation] | None:
        if self._replaced and running() is None:
            return await self._replaced.alookup(prompt, llm_string)
        return self.lookup(prompt, llm_string)

    async def aupdate(self, prompt: str, llm_string: str, return_val: Sequence[Generation]) -> None:
        if self._replaced and running() is None:
            return await self._replaced.aupdate(prompt, llm_string, return_val)
        self.update(prompt, llm_string, return_val)

    def clear(self, **options: Any) -> None:
        if self._replaced:
            self._replaced.clear(**options)


_get_llm_string = BaseChatModel._get_llm_string
# By attempt and id(). Holding the model keeps its id from being reused.
_settings: WeakKeyDictionary[object, dict[int, tuple[object, str]]] = WeakKeyDictionary()
_GENERATIONS = StepCodec(
    lambda generations: json.dumps([[message_to_dict(one.message), one.generation_info] for one in generations]),
    lambda text: [
        ChatGeneration(message=messages_from_dict([message])[0], generation_info=info)
        for message, info in json.loads(text)
    ],
)


def _describe_request(model: BaseChatModel, /, stop: list[str] | None = None, **options: Any) -> str:
    """Adds the model's settings to the key of a request. Outside a workflow it changes nothing.

    For a model that it cannot serialize, such as ChatOllama, LangChain's key may lack even the model's name.
    A repair that chose another model would then get the first one's answer.
    """
    described, run = _get_llm_string(model, stop, **options), running()
    if run is None or model.is_lc_serializable():
        return described
    return repr((described, model._get_ls_params(stop, **options), _settings_of(model, run.tx)))


def _settings_of(model: BaseChatModel, tx: BaseTx) -> str:
    """Describes a model as it was when the attempt first used it, since a model may count its own requests."""
    return _settings.setdefault(tx._state, {}).setdefault(id(model), (model, repr((type(model), vars(model)))))[1]


def _key(prompt: str, llm_string: str) -> str | None:
    """Leaves out the messages' token counts, which LangChain alters in a replay. It has removed their ids.

    A request to a model of plain text has no key and is not recorded, because nothing says which model was asked.
    """
    try:
        messages = json.loads(prompt)
        for message in messages:
            message["kwargs"].pop("usage_metadata", None)
    except (ValueError, TypeError, KeyError):
        return None
    return json.dumps([messages, llm_string], sort_keys=True)
