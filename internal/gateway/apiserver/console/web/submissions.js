// Workflows that were submitted by name, and have not ended.

import { call, keep } from "./api.js";
import { decide, field, jsonOf } from "./dialog.js";
import { pager } from "./pager.js";
import { $, button, clock, html, json, link, span, table, visible, word } from "./view.js";

const pageSize = 100;

const actions = {
  ANSWER: { verb: "Answer", colour: "green", fields: () => [field("The answer, as JSON", "answer", { required: "" })] },
  SIGNAL: { verb: "Signal", colour: "green", fields: () => [field("The value, as JSON", "value", { required: "" })] },
  RETRY: { verb: "Retry", colour: "blue", fields: () => [] },
  CANCEL: { verb: "Cancel for good", colour: "red", fields: () => [field("The reason, which its caller is told", "reason", { maxlength: 250 })] },
};

const keptYes = "If its effects have lately been approved, even after the request had expired, they go out with no new request.";

const listens = (s) => s.awaited > 0 && !s.starts;
const awaited = (s) => (s.after === "SIGNAL" ? "awaits a signal" : `awaits ${s.awaited} of its ${s.after.toLowerCase()}`);
const note = (s) => (s.question ? span("long", "asks ", json(s.question.value ?? null)) : span("long", s.reason || (listens(s) ? awaited(s) : "")));
const priority = (s) => ({ HIGH: "high", LOW: "low" })[s.priority] ?? "normal";
const state = (s) => (s.unfit ? span("PARKED", "parked: no worker can parse its input") : word(s.state));

function steer(s, action) {
  const { verb, colour, fields } = actions[action];
  async function signal({ value }) {
    const { result } = await call("Signal", { workflow: s.workflow, value: jsonOf(value) });
    refresh();
    if (result !== "ACCEPTED") throw new Error("It is too late: the stage has another value, or has timed out.");
  }
  async function act({ answer, reason }) {
    const now = await call("Steer", { workflow: s.workflow, action, key: s.question?.key, answer: answer && jsonOf(answer), reason });
    refresh();
    if (action === "CANCEL" && now.state !== "FAILED") throw new Error(`It was not cancelled, and is ${now.state.toLowerCase()}.`);
  }
  decide({ id: "steer", verb, colour, subject: visible(s.workflow), body: [note(s), action === "RETRY" ? html("p", {}, keptYes) : ""], fields: fields(), act: action === "SIGNAL" ? signal : act });
}

const buttons = (s) => [listens(s) && s.after === "SIGNAL" && "SIGNAL", { PAUSED: "ANSWER", PARKED: "RETRY" }[s.state], "CANCEL"].filter(Boolean).map((action) =>
  button(actions[action].verb, { "data-action": action, "data-about": s.workflow }, () => steer(s, action)));

export const describeSubmission = (s) =>
  [html("p", {}, `Submitted as ${s.name}, and `, state(s), ["ASLEEP", "WAITING"].includes(s.state) && s.due_ms > 0 ? `, due at ${clock(s.due_ms)}` : "",
    s.state === "WAITING" ? `. It needs a worker that offers ${s.name}, and has a free slot. ` : " ", ...buttons(s)), note(s)];

const pages = pager("submissions-count", pageSize, (s) => s.position, () => refresh());

const refresh = keep(async () => {
  const onlyParked = $("parked-submissions").checked;
  const { submissions } = await call("ListSubmissions", { after: pages.after(), limit: pageSize, state: onlyParked ? "PARKED" : undefined });
  if (submissions.length > 0) $("submissions-panel").hidden = false;
  if (!pages.shows(submissions)) return;
  table("submissions", ["Workflow", "Name", "State", "Due", "Key", "Priority", "Worker", "Starts", "Steps", "Question, or last failure", ""], submissions.map((s) =>
    [link(s.workflow), s.name, state(s), s.due_ms > 0 ? clock(s.due_ms) : "", span("name", visible(s.key ?? "")), priority(s), s.worker, s.starts, s.steps, note(s), buttons(s)]), "None is waiting or running.");
});

$("parked-submissions").onchange = () => {
  pages.reset();
  refresh();
};
