// The configuration's schedules.

import { call, keep } from "./api.js";
import { $, clock, count, link, span, table, visible } from "./view.js";

const workflow = (s) => [visible(s.workflow_name), s.offered ? "" : span("red", " (no live worker offers it)")];

keep(async () => {
  const { schedules } = await call("ListSchedules", {});
  $("schedules-panel").hidden = schedules.length === 0;
  table("schedules", ["Schedule", "Cron", "Zone", "Workflow", "Next run", "Last run", "Runs", "Skipped"], schedules.map((s) =>
    [s.name, s.cron, s.zone, workflow(s), s.next_ms ? clock(s.next_ms) : "", link(s.last_workflow), count(s.runs), count(s.skipped)]));
});
