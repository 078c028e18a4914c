// Parked effects.

import { call, keep } from "./api.js";
import { decide, field, jsonOf, nameField } from "./dialog.js";
import { pager } from "./pager.js";
import { button, html, json, link, span, table, visible } from "./view.js";

const pageSize = 100;

const actions = {
  RETRY: { label: "Retry", meaning: "It did not take effect. Send it again, under a new key." },
  DONE: { label: "Mark as done", meaning: "It took effect. Let what follows it go." },
  GIVE_UP: { label: "Give up", meaning: "Send it no more. After a reversible call or an undo, its workflow waits for sluice submissions retry." },
  GIVE_UP_AND_SEND_FOLLOWERS: { label: "Give up, send followers", meaning: "Send it no more, but send the later effects of its workflow all the same." },
  GIVE_UP_AND_DROP_FOLLOWERS: { label: "Give up, drop followers", meaning: "Send neither it nor the later effects of its workflow, and undo their holds." },
};

const actionsFor = (e) => ["RETRY", "DONE", ...(e.has_followers_in_run ? ["GIVE_UP_AND_SEND_FOLLOWERS", "GIVE_UP_AND_DROP_FOLLOWERS"] : ["GIVE_UP"])];

const tool = (e) => `${e.compensation ? "undo " : ""}${e.tool ?? "writes"}`;
const key = (e) => [e.key ?? "", e.call_result === undefined ? "" : `, undoes the call that returned ${json(e.call_result)}`];
const why = (e) => [span("red", e.in_doubt ? "in doubt: " : e.lost ? "lost: " : "refused: "), e.reason ?? ""];

// The dialog keeps the round that was on the screen, so it cannot settle a later retry unseen.
function resolve(e, action) {
  const line = (name, ...parts) => html("p", { class: "effect" }, span("faint", `${name} `), ...parts);
  const check = e.lost ? `Lost commits are retried oldest first, or all at once with sluice replay ${e.service}.`
    : e.in_doubt ? `First ask ${e.service} whether it has acted on this key.` : `First find out why ${e.service} has refused it.`;
  decide({
    id: "resolve", verb: actions[action].label, colour: action.startsWith("GIVE_UP") ? "red" : "blue", subject: `effect ${e.effect} of ${visible(e.workflow)}`,
    body: [html("p", {}, `${actions[action].meaning} ${check}`), line("Why", ...why(e)), line("Key", ...key(e)), line("Call", `${tool(e)} ${json(e.arguments ?? null)}`)],
    fields: [...(action === "DONE" ? [field("Its result as JSON, if later effects quote it", "result")] : []), nameField()],
    async act({ by, result }) {
      await call("Resolve", { effect: e.effect, round: e.round, action, by, result: result ? jsonOf(result) : undefined });
      refresh();
    },
  });
}

const pages = pager("parked-count", pageSize, (e) => e.effect, () => refresh());

const refresh = keep(async () => {
  const buttons = (e) => span("choices", ...actionsFor(e).map((action) => button(actions[action].label, { "data-action": action, "data-about": json(e.effect) }, () => resolve(e, action))));
  const { parked } = await call("ListParked", { after: pages.after(), limit: pageSize });
  if (!pages.shows(parked)) return;
  table("parked", ["Effect", "Workflow", "Call", "Key", "Why", "Followers", ""], parked.map((e) => [
    e.effect, link(e.workflow), span("long", `${tool(e)} to ${e.service}\n`, json(e.arguments ?? null)),
    span("long", ...key(e)), span("long", ...why(e)), e.followers.length, buttons(e),
  ]), "Nothing is parked.");
});
