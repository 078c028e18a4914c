// Workflows that were submitted by name, and have not ended.

import { call, keep } from "./api.js";
import { $, clock, count, link, span, table, word } from "./view.js";

const pageSize = 100;

$("parked-submissions").onchange = keep(async () => {
  const onlyParked = $("parked-submissions").checked;
  const { submissions } = await call("ListSubmissions", { limit: pageSize, state: onlyParked ? "PARKED" : undefined });
  if (submissions.length > 0) $("submissions-panel").hidden = false;
  $("submissions-count").textContent = submissions.length === pageSize ? `The oldest ${pageSize} are shown` : count(submissions.length);
  const note = (s) => span("long", s.question ? `asks ${JSON.stringify(s.question.value ?? null)}` : s.reason ?? "");
  table("submissions", ["Workflow", "Name", "State", "Due", "Worker", "Starts", "Steps", "Question, or last failure"], submissions.map((s) =>
    [link(s.workflow), s.name, s.unfit ? "parked: no worker can parse its input" : word(s.state), clock(s.due_ms), s.worker, s.starts, s.steps, note(s)]), "None is waiting or running.");
});
