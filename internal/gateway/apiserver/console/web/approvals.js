// Approvals. A preview is never cut short, since its digest stands for all of it.

import { call, keep } from "./api.js";
import { $, duration, html, link, span, table } from "./view.js";

const pageSize = 20;
const labels = { APPROVE: "Approve", DENY: "Deny" };

// visible spells out the characters that would hide or reorder an agent's text.
const visible = (text) => text.replace(/(?! )[\p{C}\p{Z}]/gu, (c) => `\\u{${c.codePointAt(0).toString(16)}}`);

function describe(e) {
  const when = e.tier === "reversible" ? "made; a no undoes it" : `at the commit${e.hold ? `; ${e.hold} is made` : ""}`;
  return html("div", { class: "effect" }, html("b", { class: e.needs_approval ? "amber" : "" }, e.tool), e.referenced_as ? ` ${e.referenced_as} ` : " ",
    visible(JSON.stringify(e.arguments)), span("faint", ` ${when}`));
}

let shown = [];
// The last yes. If it is spoiled, the next request is attended only for a short time, and so is shown at once.
let followed = null;
const followMs = 60_000;

const refresh = keep(async () => {
  const { pending, decisions } = await call("ListApprovals", { limit: pageSize });
  const buttons = (a) => Object.entries(labels).map(([kind, label]) => html("button", { "data-kind": kind, "data-digest": a.digest }, label));
  shown = pending;
  $("approvals-panel").hidden = pending.length + decisions.length === 0;
  $("approvals-count").textContent = pending.length === pageSize ? `The oldest ${pageSize} are shown` : "";
  table("approvals", ["Workflow", "Effects", "Waited", "Left", ""], pending.map((a) =>
    [link(a.workflow), a.preview.effects.map(describe), duration(a.age_ms), duration(a.left_ms), buttons(a)]), "Nothing waits for approval.");
  table("decisions", ["Answered", "By", "Decision", "Workflow", "Reason"], decisions.slice(0, 5).map((v) =>
    [new Date(v.wall_ms).toLocaleString(), v.by, span(v.kind, v.kind.toLowerCase()), link(v.workflow), span("long", v.reason ?? "")]));
  const next = Date.now() < followed?.until && pending.find((a) => a.workflow === followed.workflow && a.digest !== followed.digest);
  if (next && !$("judge").open) judge(next, "APPROVE", " again, since its effects have changed");
});

$("approvals").onclick = (event) => {
  const { kind, digest } = event.target.dataset;
  const approval = shown.find((a) => a.digest === digest);
  if (approval) judge(approval, kind, "");
};

// The dialog shows the preview whose digest it sends, whatever becomes of the list behind it.
function judge(approval, kind, remark) {
  const { workflow, digest } = approval;
  followed = null;
  const form = $("judge").querySelector("form");
  $("judge-title").textContent = `${labels[kind]} ${visible(workflow)}${remark}`;
  $("judge-effects").replaceChildren(...approval.preview.effects.map(describe));
  $("judge-error").textContent = form.reason.value = "";
  form.onsubmit = async (event) => {
    event.preventDefault();
    try {
      await call("Judge", { workflow, digest, kind, reason: form.reason.value, by: form.by.value });
      $("judge").close();
      followed = { workflow, digest, until: Date.now() + followMs };
      refresh();
    } catch (error) {
      $("judge-error").textContent = error.message;
    }
  };
  $("judge").showModal();
}
$("judge-cancel").onclick = () => $("judge").close();
