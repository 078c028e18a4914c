// An old worker stalls during a change of a function's contract. It wakes, and is refused. The cluster has a short lease.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { z } from "zod";
import { gateways, makeApp, unique, until } from "./shop.js";

for (const when of ["before", "after"]) {
  test(`refused-worker-takes-work: it spoils no workflow that is submitted ${when} it wakes`, async (t) => {
    const [app, healthy, tool, name] = [makeApp(t), makeApp(t), unique(), unique()];
    const program = `
      import { App } from "sluice-runtime"; import { z } from "zod";
      const app = new App({ gateways: ${JSON.stringify(gateways)}, signal: AbortSignal.timeout(120000) });
      const price = app.read("${tool}", z.string(), () => 5, { resources: [] });
      app.workflow("${name}", z.null(), (tx) => price(tx, "crate"));
      await app.start();
      console.log("ready");`;
    const old = spawn(process.execPath, ["--input-type=module", "-e", program], { cwd: new URL(".", import.meta.url) });
    t.after(() => old.kill("SIGKILL"));
    await once(old.stdout, "data");
    old.kill("SIGSTOP");
    const price = app.read(tool, z.number(), () => 5, { resources: [] });
    await until(() => app.start().then(() => true, () => false)); // until the old worker's offer has ended
    const client = await app.client();
    const submit = () => Promise.all(Array.from({ length: 20 }, () => client.submit(name, null)));
    const ids = when === "before" ? await submit() : [];
    for (const id of ids) await until(async () => (await app.status(id)).state === "WAITING"); // until its lease has too
    const told = once(old.stderr, "data");
    old.kill("SIGCONT");
    await told;
    if (when === "after") ids.push(...(await submit()));
    healthy.workflow(name, z.null(), (tx) => price(tx, 1));
    await healthy.start();
    for (const id of ids) assert.equal(await app.result(id), 5);
  });
}
