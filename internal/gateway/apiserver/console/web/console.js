// Each panel asks for one bounded page, so the work here does not grow with the cluster's.

import "./approvals.js";
import { drawDetails } from "./history.js";
import "./submissions.js";
import { call, keep, parse } from "./api.js";
import { $, chart, count, duration, html, link, replace, span, svg, table, word } from "./view.js";

const pageSize = 100;
const windowMs = 10_000;

const firstOf = (total, which) => (total > pageSize ? `. The ${which} ${pageSize} are shown` : "");

// The cluster.

function showHomes(homes) {
  $("homes-panel").hidden = homes.length === 0;
  const state = (h) => (h.trouble ? span("long red", h.trouble) : !h.answers ? span("red", "no leader answers") : h.in_use ? "in use" : "not in use yet");
  const replicas = (h) => h.replicas.map((r) => html("div", {}, `${r.id} ${r.address} `, word(r.state), " ", span("faint", r.reason ?? "")));
  const owed = (h) => count(h.services.reduce((sum, s) => sum + s.owed, 0));
  table("homes", ["Home", "State", "Lag", "Owed", "Replicas"], homes.map((h) =>
    [h.number, state(h), h.answers ? duration(h.lag_ms) : "", h.answers ? owed(h) : "", replicas(h)]));
}

const plotRate = chart("rate", ["commits"]);
let last = null;

keep(async () => {
  const status = await call("GetStatus", { members: true });
  table("replicas", ["Replica", "Address", "State", "Term", "Applied"], status.replicas.map((r) =>
    [r.id, r.address, [word(r.state), span("long faint", r.reason ?? "")], r.term || "", r.applied ? count(r.applied) : ""]));
  table("gateways", ["Gateway", "Connected to the leader for"], status.connected.map((g) => [g.name, duration(g.connected_ms)]));
  showHomes(status.homes);
  const before = last;
  last = status.leader ? { at: performance.now(), committed: status.committed } : null;
  plotRate(before && last ? Math.max(0, (1000 * (last.committed - before.committed)) / (last.at - before.at)) : null);
  if (!status.leader) throw new Error("this gateway reaches no leader");

  $("totals").textContent = ["committed", "aborted", "repairs", "workers"].map((name) => `${count(status[name])} ${name}`).join(" · ");
  $("open-count").textContent = `${count(status.open)} in the log, with ${count(status.waiting)} waiting${firstOf(status.open, "oldest")}`;
  $("parked-count").textContent = count(status.parked) + firstOf(status.parked, "first");
  table("outbox", ["Service", "Owed", "In flight"], status.services.map((s) => [s.name, count(s.owed), count(s.in_flight)]), "Nothing has been owed yet.");
});

const plotWaits = chart("waits", ["p50", "p99"]);

keep(async () => {
  const activity = await call("GetActivity", { window_ms: windowMs, limit: 7 });
  plotWaits(...[activity.wait_p50_us, activity.wait_p99_us].map((us) => (activity.commits ? us / 1000 : null)));
  table("hot", ["Resource", "Waiting", "Frontier", "Repairs", "Calls"], activity.resources.map((r) =>
    [r.resource, count(r.waiting), link(r.frontier), count(r.repairs), count(r.calls)]), "No resource was used or waited for.");
});

// Workflows.

function describeWait(wait) {
  const frontier = wait.frontier && wait.frontier !== wait.holder ? [", behind ", link(wait.frontier)] : [];
  return html("div", {}, `${wait.resource ?? "everything"}, held by `, link(wait.holder) || "a service", ...frontier, `, for ${duration(wait.for_ms)}`);
}

function listAttempts(id, attempts, whenEmpty) {
  const state = (w) => (w.sealed ? span("amber", "sealed") : w.repairs ? "repairing" : "running");
  const claims = (w) => w.claims.slice(0, 3).join(", ") + (w.claims.length > 3 ? ` and ${w.claims.length - 3} more` : "");
  table(id, ["Workflow", "Worker", "Age", "State", "Repairs", "Claims", "Waits for"], attempts.map((w) =>
    [link(w.workflow), w.worker, duration(w.age_ms), state(w), w.repairs, claims(w), w.approval ? "a person's approval" : span("long", ...w.waits.slice(0, 3).map(describeWait))]), whenEmpty);
}

$("waiting").onchange = keep(async () => {
  const { workflows } = await call("ListWorkflows", { limit: pageSize, waiting: $("waiting").checked });
  listAttempts("open", workflows, "None. One that has only read so far is not logged.");
});

function describeOutcome({ state, epoch, error, approved_by }) {
  if (state === "COMMITTED") return `committed at epoch ${epoch}${approved_by ? `, approved by ${approved_by}` : ""}`;
  if (state === "ABORTED") return `aborted: ${error?.message ?? ""}`;
  return state === "OPEN" ? "open" : "not in the log";
}

function drawTimeline({ events, kept_ms }) {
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

const chosen = () => new URLSearchParams(location.hash.slice(1)).get("workflow");

const refreshWorkflow = keep(async () => {
  const workflow = chosen();
  if (!workflow) return;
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
    show("GetOutcome", (outcome) => ($("outcome").textContent = describeOutcome(outcome))),
  ]);
});

function openWorkflow() {
  $("workflow").hidden = !chosen();
  $("workflow-id").textContent = chosen();
  for (const id of ["outcome", "attempts", "roots", "details", "timeline", "kept"]) $(id).replaceChildren();
  $("workflow").scrollIntoView({ block: "nearest" });
  refreshWorkflow();
}

openWorkflow();
window.onhashchange = openWorkflow;
$("find").onsubmit = (event) => {
  event.preventDefault();
  location.hash = new URLSearchParams({ workflow: event.target.workflow.value });
};

// Parked effects.

const actions = {
  RETRY: { label: "Retry", meaning: "It did not take effect. Send it again, under a new key." },
  DONE: { label: "Mark as done", meaning: "It took effect. Let what follows it go." },
  GIVE_UP: { label: "Give up", meaning: "Send it no more. After a reversible call or an undo, its workflow waits for sluice submissions retry." },
  GIVE_UP_AND_SEND_FOLLOWERS: { label: "Give up, send followers", meaning: "Send it no more, but send the later effects of its workflow all the same." },
  GIVE_UP_AND_DROP_FOLLOWERS: { label: "Give up, drop followers", meaning: "Send neither it nor the later effects of its workflow, and undo their holds." },
};

const actionsFor = (e) => ["RETRY", "DONE", ...(e.has_followers_in_run ? ["GIVE_UP_AND_SEND_FOLLOWERS", "GIVE_UP_AND_DROP_FOLLOWERS"] : ["GIVE_UP"])];

const refreshParked = keep(async () => {
  const buttons = (e) => actionsFor(e).map((action) =>
    html("button", { "data-action": action, "data-effect": e.effect, "data-round": e.round, "data-workflow": e.workflow }, actions[action].label));
  const { parked } = await call("ListParked", { limit: pageSize });
  table("parked", ["Effect", "Workflow", "Service", "Tool", "Arguments", "Key", "Why", "Followers", ""], parked.map((e) => [
    e.effect, link(e.workflow), e.service, `${e.compensation ? "undo " : ""}${e.tool ?? "writes"}`, span("long", JSON.stringify(e.arguments ?? null)),
    span("long", e.key ?? "", e.call_result === undefined ? "" : `, undoes the call that returned ${JSON.stringify(e.call_result)}`),
    span("long", span("red", e.in_doubt ? "in doubt: " : "refused: "), e.reason ?? ""), e.followers.length, buttons(e),
  ]), "Nothing is parked.");
});

// The dialog keeps the round that was on the screen, so it cannot settle a later retry unseen.
$("parked").onclick = (event) => {
  const { action, effect, round, workflow } = event.target.dataset;
  if (!action) return;
  const form = $("resolve").querySelector("form");
  $("resolve-title").textContent = `${actions[action].label}: effect ${effect} of ${workflow}`;
  $("resolve-meaning").textContent = actions[action].meaning;
  $("resolve-result").hidden = action !== "DONE";
  $("resolve-error").textContent = form.result.value = "";
  form.onsubmit = async (event) => {
    event.preventDefault();
    try {
      await call("Resolve", { effect, round, action, by: form.by.value, result: form.result.value ? parse(form.result.value) : undefined });
      $("resolve").close();
      refreshParked();
    } catch (error) {
      $("resolve-error").textContent = error.message;
    }
  };
  $("resolve").showModal();
};
$("cancel").onclick = () => $("resolve").close();
