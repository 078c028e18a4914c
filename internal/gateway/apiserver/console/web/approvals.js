// Approvals. A preview is never cut short, since its digest stands for all of it.

import { call, keep, onlyApproves } from "./api.js";
import { decide, field, nameField } from "./dialog.js";
import { pager } from "./pager.js";
import { $, button, duration, html, json, link, person, span, table, visible } from "./view.js";

const pageSize = 20;
const labels = { APPROVE: "Approve", DENY: "Deny" };

function describe(e) {
  const when = e.tier === "reversible" ? "made; a no undoes it. If it has been undone for a rival, a yes makes it again" : `at the commit${e.hold ? `; ${e.hold} is made` : ""}`;
  return html("div", { class: "effect" }, html("b", { class: e.needs_approval ? "amber" : "" }, e.tool), e.referenced_as ? ` ${e.referenced_as} ` : " ",
    json(e.arguments), span("faint", ` ${when}`));
}

// The last yes. If it is spoiled, the next request is attended only for a short time, and so is shown at once.
let followed = null;
const followMs = 60_000;

// nextRequest looks among the later requests, whatever their page, and at each of the others only once.
async function nextRequest(yes) {
  for (;;) {
    const { pending } = await call("ListApprovals", { after: yes.after, limit: pageSize });
    const next = pending.find((a) => a.workflow === yes.workflow && a.digest !== yes.digest);
    if (next || pending.length === 0) return next;
    yes.after = pending.at(-1).position;
  }
}

const pages = pager("approvals-count", pageSize, (a) => a.position, () => refresh());

const refresh = keep(async () => {
  const { pending, decisions } = await call("ListApprovals", { after: pages.after(), limit: pageSize });
  const buttons = (a) => Object.entries(labels).map(([kind, label]) => button(label, { "data-kind": kind, "data-about": a.digest }, () => judge(a, kind, "")));
  if (!pages.shows(pending)) return;
  $("approvals-panel").hidden = pending.length + decisions.length === 0 && !onlyApproves();
  table("approvals", ["Workflow", "Effects", "Waited", "Left", ""], pending.map((a) =>
    [link(a.workflow), a.preview.effects.map(describe), duration(a.age_ms), duration(a.left_ms), buttons(a)]), "Nothing waits for approval.");
  table("decisions", ["Answered", "By", "Decision", "Workflow", "Reason"], decisions.slice(0, 5).map((v) =>
    [new Date(v.wall_ms).toLocaleString(), person(v.by), span(v.kind, v.kind.toLowerCase()), link(v.workflow), span("long", v.reason ?? "")]));
  const next = Date.now() < followed?.until && (await nextRequest(followed));
  if (next && followed?.workflow === next.workflow && !document.querySelector("dialog")) judge(next, "APPROVE", " again, since its effects have changed");
});

// The dialog shows the preview whose digest it sends, whatever becomes of the list behind it.
function judge(approval, kind, remark) {
  const { workflow, digest, preview: { effects } } = approval;
  followed = null;
  decide({
    id: "judge", verb: labels[kind], colour: kind, subject: visible(workflow) + remark,
    body: [html("p", { class: "note" }, `Its calls: ${effects.map((e) => e.tool).join(", ")}`), ...effects.map(describe)],
    fields: [field(kind === "DENY" ? "The reason, which the workflow is told" : "A note, for the record", "reason", { maxlength: 250 }), nameField()],
    async act({ reason, by }) {
      const { late } = await call("Judge", { workflow, digest, kind, reason, by });
      if (kind === "APPROVE") followed = { workflow, digest, after: approval.position, until: Date.now() + followMs };
      refresh();
      if (late) throw new Error(`That request had expired. Your yes is kept for a retry of ${visible(workflow)} with the same effects, which then asks nobody.`);
    },
  });
}
