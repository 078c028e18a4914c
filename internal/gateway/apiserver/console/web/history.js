// Finished workflows, and what one of them did.

import { call, keep } from "./api.js";
import { $, clock, duration, html, link, person, replace, row, span, table, visible, word } from "./view.js";

const pageSize = 50;

// ending uses the words of the filter by state.
export function ending({ state, declined, error }) {
  if (state === "COMMITTED") return state;
  return declined ? "DECLINED" : ["DENIED", "FAILED"].includes(error?.code) ? "FAILED" : "ABORTED";
}

// The list. A search can take a replica a good part of a second, so one with a filter is repeated less often, and an older page never.

const searchEveryMs = 5000;

const form = $("history-filter");
for (const [name, value] of new URLSearchParams(location.search)) if (form.elements[name]) form.elements[name].value = value;

function search() {
  const { prefix, state, tool, since, until } = Object.fromEntries(new FormData(form));
  const ms = (text) => (text ? new Date(text).getTime() : 0);
  const filter = { prefix: prefix.trim(), state, tool: tool.trim(), since_ms: ms(since), until_ms: ms(until) };
  return { filter, everyMs: state === "ANY" && !(prefix || tool || since || until) ? 0 : searchEveryMs };
}

let wanted = search();
let shown;

const refreshList = keep(async () => {
  const asked = wanted;
  if (shown?.asked === asked && performance.now() - shown.at < asked.everyMs) return;
  const list = await call("ListHistory", { ...asked.filter, limit: pageSize });
  if (asked !== wanted) return;
  shown = { asked, cursor: list.cursor, at: performance.now() };
  table("history", ["Decided", "Workflow", "Name", "State", "Tools", "Reason"], list.finished.map((f) =>
    [clock(f.wall_ms), link(f.workflow), f.name, word(ending(f.outcome)), f.tools.join(", "), span("long", f.outcome.error?.message ?? "")]),
    list.cursor ? "None so far." : "None.");
  $("history-older").hidden = !list.cursor;
  replace("history-note", list.cursor ? `Searched back to ${clock(list.searched_to_ms)}. ` : "",
    ...list.missing.map((group) => span("red", `The list lacks the share of ${group}. `)));
});

function ask(next) {
  wanted = next;
  $("history-older").hidden = true;
  table("history", [], [], "Searching.");
  refreshList();
}

form.onsubmit = (event) => {
  event.preventDefault();
  history.replaceState(null, "", `?${new URLSearchParams([...new FormData(form)].filter(([, value]) => value))}${location.hash}`);
  ask(search());
};

$("history-older").onclick = () => ask({ filter: { ...shown.asked.filter, cursor: shown.cursor }, everyMs: Infinity });

// One workflow's details.

const maxOneLine = 200;

// json spreads a large value, such as a model's turn, over lines.
function json(value) {
  const text = JSON.stringify(value) ?? "";
  return text.length > maxOneLine ? span("long tall", JSON.stringify(value, null, 2).split("\n").map(visible).join("\n")) : span("long", visible(text));
}

const section = (title, headings, rows) =>
  [html("h3", {}, ...title), html("table", {}, row("th", headings), ...rows.map((cells) => row("td", cells)))];

function describeAnswer({ kind, value, error }, whenUnknown) {
  if (kind === "OK") return json(value ?? null);
  if (kind === "HELD") return span("faint", "held: only a delivery shows that it was sent");
  return error ? span("long", word(kind), `: ${error.message ?? ""}`) : span("faint", whenUnknown);
}

// A call that its worker answered by itself has no time.
const timeOfCall = (run, c) => Number(c.began_ms) > 0 && `${duration(c.took_ms)} from +${duration(Math.max(c.began_ms - run.began_ms, 0))}`;

function describeRun(run) {
  const steps = run.steps.map((s) => ({
    place: s.after_calls - 0.5,
    cells: ["model step", s.name, json(s.input), json(s.result), s.reused ? span("green", "reused") : duration(s.took_ms)],
  }));
  const calls = run.calls.map((c) => ({
    place: c.index,
    cells: [span("blue", `call ${c.index}`), c.tool, json(c.arguments), describeAnswer(c, "not seen"), span("faint", [c.tier, timeOfCall(run, c)].filter(Boolean).join(", "))],
  }));
  const rows = [
    ...(run.input === undefined ? [] : [["input", run.name, json(run.input), "", ""]]),
    ...[...steps, ...calls].sort((a, b) => a.place - b.place).map(({ cells }) => cells),
    ...run.changes.map((c) => [span("amber", `changed ${c.index}`), c.tool, json(c.arguments), describeAnswer(c, "must be made again"), ""]),
  ];
  const waits = run.outcome?.error?.code === "SUSPENDED";
  const end = waits ? "left its worker to wait for a person" : run.outcome ? word(ending(run.outcome)) : run.changes.length > 0 ? span("amber", "repaired") : "left its gateway undecided";
  const when = `${run.outcome?.error?.message ?? ""} Attempt ${run.attempt}, from ${clock(run.began_ms)}, for ${duration(run.ended_ms - run.began_ms)}`;
  return section([`Run ${run.run}: `, end, html("small", {}, when)], ["", "Tool or step", "Arguments", "Result", ""], rows);
}

function describeDelivery(d) {
  const said = d.reason ?? (d.value === undefined ? "" : JSON.stringify(d.value));
  const failures = d.earlier_failures ? `, after ${d.earlier_failures} failed tries${d.last_error ? `: ${d.last_error}` : ""}` : "";
  return [`${d.effect}.${d.round}`, `${d.compensation ? "undo " : ""}${d.tool ?? "writes"} to ${d.service}`, json(d.arguments),
    span("long", word(d.result), said && `: ${said}`, failures), duration(d.took_ms)];
}

const describeOwed = (e) =>
  [`${e.effect}.${e.round}`, `${e.compensation ? "undo " : ""}${e.tool ?? "writes"} to ${e.service}`, word(e.state), String(e.failed_tries), span("long", visible(e.last_error ?? ""))];

export function describeTrouble(service) {
  const rate = service.paused ? "Paused by its quota. " : service.slowed_to ? `Slowed to ${service.slowed_to.toFixed(1)} a second. ` : "";
  return span("long", span("amber", rate), service.last_error ? `${duration(service.last_error_ago_ms)} ago: ${visible(service.last_error)}` : "");
}

export function drawDetails({ outcome, runs, deliveries, parked, resolutions, missing, late = { owed: [], services: [], missing: [] } }) {
  const note = (...parts) => html("p", { class: "note" }, ...parts);
  const none = runs.length + deliveries.length === 0 && outcome?.state !== "OPEN";
  replace("details",
    ...runs.flatMap(describeRun),
    ...(deliveries.length > 0 ? section(["Deliveries"], ["Effect", "Call", "Arguments", "Result", "Took"], deliveries.map(describeDelivery)) : []),
    ...(late.owed.length > 0 ? section(["Still owed"], ["Effect", "Call", "State", "Failed tries", "Last error"], late.owed.map(describeOwed)) : []),
    ...late.services.filter((s) => late.owed.some((e) => e.service === s.name)).map((s) => note(`Service ${s.name}: `, describeTrouble(s))),
    ...resolutions.map((r) => note(`At ${clock(r.wall_ms)}, ${person(r.by)} resolved effect ${r.effect}: `, word(r.action))),
    ...parked.map((e) => note(span("red", `Held up by effect ${e.effect} of `), link(e.workflow), span("red", `, which is parked: ${e.reason ?? ""}`))),
    ...(none ? [note("No details were found. They are recorded only for the workflows that the configuration names under [history].")] : []),
    ...[...missing, ...late.missing].map((why) => note(`Something may be missing: ${why}.`)));
}
