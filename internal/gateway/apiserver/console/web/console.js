// Each panel asks for one bounded page, so the work here does not grow with the cluster's.

import "./approvals.js";
import "./parked.js";
import "./schedules.js";
import { call, keep } from "./api.js";
import { describeTrouble } from "./history.js";
import { $, chart, count, duration, html, link, span, table, word } from "./view.js";
import { pageSize } from "./workflows.js";

const windowMs = 10_000;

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
    [r.id, r.address, [word(r.state), span("long faint", r.reason || (r.health?.sick ? "sick" : ""))], r.term || "", r.applied ? count(r.applied) : ""]));
  table("gateways", ["Gateway", "Connected to the leader for"], status.connected.map((g) =>
    [g.sick ? `${g.name} (sick)` : g.name, duration(g.connected_ms)]));
  showHomes(status.homes);
  const before = last;
  last = status.leader ? { at: performance.now(), committed: status.committed } : null;
  plotRate(before && last ? Math.max(0, (1000 * (last.committed - before.committed)) / (last.at - before.at)) : null);
  if (!status.leader) throw new Error("this gateway reaches no leader");

  $("totals").textContent = ["committed", "aborted", "repairs", "workers"].map((name) => `${count(status[name])} ${name}`).join(" · ");
  $("open-count").textContent = `${count(status.open)} in the log, with ${count(status.waiting)} waiting${status.open > pageSize ? `. The oldest ${pageSize} are shown` : ""}`;
  for (const list of ["parked", "approvals", "submissions"]) $(`${list}-count`).textContent = count(status[list]);
  table("outbox", ["Service", "Owed", "In flight", "Trouble"], status.services.map((s) => [s.name, count(s.owed), count(s.in_flight), describeTrouble(s)]), "Nothing has been owed yet.");
});

const plotWaits = chart("waits", ["p50", "p99"]);

keep(async () => {
  const activity = await call("GetActivity", { window_ms: windowMs, limit: 7 });
  plotWaits(...[activity.wait_p50_us, activity.wait_p99_us].map((us) => (activity.commits ? us / 1000 : null)));
  table("hot", ["Resource", "Waiting", "Frontier", "Repairs", "Calls"], activity.resources.map((r) =>
    [span("name", r.resource), count(r.waiting), link(r.frontier), count(r.repairs), count(r.calls)]), "No resource was used or waited for.");
});
