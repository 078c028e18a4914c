// Open workflows, and the panel of one workflow.

import { call, keep } from "./api.js";
import { drawDetails, ending } from "./history.js";
import { describeSubmission } from "./submissions.js";
import { $, duration, html, json, link, person, replace, span, svg, table, visible, word } from "./view.js";

export const pageSize = 100;

function describeWait(wait, waiter) {
  const frontier = wait.frontier && ![wait.holder, waiter].includes(wait.frontier) ? [", behind ", link(wait.frontier)] : [];
  return html("div", {}, `${wait.resource ?? "everything"}, held by `, link(wait.holder) || "a service", ...frontier, `, for ${duration(wait.for_ms)}`);
}

function listAttempts(id, attempts, whenEmpty) {
  const state = (w) => (w.sealed ? span("amber", "sealed") : w.detached ? "paused" : w.repairs ? "repairing" : "running");
  const claims = (w) => w.claims.slice(0, 3).join(", ") + (w.claims.length > 3 ? ` and ${w.claims.length - 3} more` : "");
  table(id, ["Workflow", "Worker", "Age", "State", "Repairs", "Claims", "Waits for"], attempts.map((w) =>
    [link(w.workflow), w.worker, duration(w.age_ms), state(w), w.repairs, span("name", claims(w)), w.approval ? "a person's approval" : span("long", ...w.waits.slice(0, 3).map((wait) => describeWait(wait, w.workflow)))]), whenEmpty);
}

$("waiting").onchange = keep(async () => {
  const { workflows } = await call("ListWorkflows", { limit: pageSize, waiting: $("waiting").checked });
  listAttempts("open", workflows, "None. One that has only read so far is not logged.");
});

// A submission that has not ended says more than its last attempt, which may have aborted, or not have begun.
async function stateOf(workflow) {
  const [outcome, submission] = await Promise.all([
    call("GetOutcome", { workflow }),
    call("GetSubmission", { workflow }).catch((error) => (error.code === "NOT_FOUND" ? null : Promise.reject(error))),
  ]);
  if (submission && !submission.outcome) return { summary: "submitted, and not ended", more: describeSubmission(submission) };
  return { summary: describeOutcome(outcome), more: outcome.result === undefined ? [] : [span("long", "Its result: ", json(outcome.result))] };
}

const unknown = "not in the log";

function describeOutcome({ state, epoch, error, declined, approved_by }) {
  if (state === "COMMITTED") return `committed at epoch ${epoch}${approved_by ? `, approved by ${person(approved_by)}` : ""}`;
  if (state === "ABORTED") return `${ending({ state, declined, error }).toLowerCase()}: ${error?.message ?? ""}`;
  return state === "OPEN" ? "open" : unknown;
}

function drawTimeline({ events: seen, kept_ms }) {
  // A submitted workflow leaves its worker and its gateway to wait for a person, and may then commit with neither.
  const events = seen.map((e) => (e.kind === "ABORT" && e.result === "SUSPENDED" ? { ...e, kind: "PAUSED", result: "it left its worker" } : e));
  const began = (e) => e.ago_us + e.took_us;
  const first = Math.max(...events.map(began));
  const length = Math.max(1, first - Math.min(...events.map((e) => e.ago_us)));
  const bar = (e) =>
    svg("svg", { class: e.kind, viewBox: "0 0 101 1", preserveAspectRatio: "none" },
      svg("rect", { x: (100 * (first - began(e))) / length, width: Math.max(0.6, (100 * e.took_us) / length), height: 1 }));
  const took = (e) => [e.took_us ? duration(e.took_us / 1000) : "", span("faint", e.service_us ? ` (service ${duration(e.service_us / 1000)})` : "")];
  table("timeline", ["At", "Event", "Tool or service", "Tier", "Resource", "Result", "Took", ""], events.map((e) =>
    [duration((first - began(e)) / 1000), word(e.kind), e.name, e.tier, e.resource, e.result?.toLowerCase(), took(e), bar(e)]),
    "This gateway has no event of it. Another gateway's console may.");
  $("kept").textContent = `Only what this gateway saw, which has all its events of the last ${duration(kept_ms)}.`;
}

const maxChain = 10;

// followWaits returns a workflow's open attempts, then those of whoever they wait for, and the parked effects at the end.
async function followWaits(first) {
  const [queue, attempts, parked] = [[first], [], new Map()];
  for (let i = 0; i < Math.min(queue.length, maxChain); i++) {
    for (const w of (await call("ListWorkflows", { workflow: queue[i], limit: maxChain })).workflows) {
      attempts.push(w);
      for (const wait of w.approval ? [] : w.waits.slice(0, 3)) {
        const next = wait.holder || wait.frontier;
        if (next && !queue.includes(next)) queue.push(next);
        if (wait.holder) continue;
        const ahead = await call("ListParked", { holds_up_resource: wait.resource, holds_up_workflow: w.workflow, limit: 3 });
        for (const effect of ahead.parked) parked.set(String(effect.effect), effect);
      }
    }
  }
  return { attempts, parked: [...parked.values()] };
}

const maxIdBytes = 256;
const chosen = () => new URLSearchParams(location.hash.slice(1)).get("workflow");

const refreshWorkflow = keep(async () => {
  const workflow = chosen();
  if (!workflow) return;
  if (new TextEncoder().encode(workflow).length > maxIdBytes) return replace("outcome", `no id has over ${maxIdBytes} bytes`);
  const show = (method, draw) => call(method, { workflow }).then((answer) => workflow === chosen() && draw(answer));
  await Promise.all([
    show("GetTimeline", drawTimeline),
    show("GetHistory", drawDetails),
    followWaits(workflow).then(({ attempts, parked }) => {
      if (workflow !== chosen()) return;
      listAttempts("attempts", attempts);
      replace("roots", ...parked.map((e) => html("p", { class: "red" },
        `At the root of the wait, effect ${e.effect} (${e.tool ?? "writes"}) of `, link(e.workflow), ` is parked: ${e.reason ?? ""}`)));
    }),
    stateOf(workflow).then(({ summary, more }) => {
      if (workflow !== chosen()) return;
      replace("outcome", summary);
      replace("state", ...more);
    }),
  ]);
});

function openWorkflow() {
  $("workflow").hidden = !chosen();
  $("workflow-id").textContent = visible(chosen() ?? "");
  for (const id of ["outcome", "state", "attempts", "roots", "details", "timeline", "kept"]) $(id).replaceChildren();
  $("workflow").scrollIntoView();
  refreshWorkflow();
}

openWorkflow();
window.onhashchange = openWorkflow;
document.addEventListener("click", ({ target }) => target.hash && target.hash === location.hash && $("workflow").scrollIntoView());
// Spaces come with a pasted id, unless a workflow really has them.
$("find").onsubmit = async (event) => {
  event.preventDefault();
  const typed = event.target.workflow.value;
  const exact = typed === typed.trim() || (await stateOf(typed).then(({ summary }) => summary !== unknown, () => false));
  location.hash = new URLSearchParams({ workflow: exact ? typed : typed.trim() });
};
