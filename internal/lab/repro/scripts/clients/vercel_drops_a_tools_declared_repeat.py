"""N18, B11. The Vercel adapter drops a model's second call of a tool that the configuration declares with `repeat`.

docs/configuration.md: with `repeat = true`, "two identical calls both take effect". A model scans two equal crates in,
through the types that `app.configured` gives to such a tool. The adapter looks only at the options of `app.configured`,
so it answers the second call as a repeat, and the workflow commits one crate. Code's second call is made, and so is a
model's in Python. --control gives the model the same tool through `catalogTools`.
"""

import _rig
from launch import CONTROL

CONFIG = """
[records.stock]

[tools]
scan_in = { records = "stock", op = "add", key = "{item}", amount = 1, repeat = true }
count = { records = "stock", op = "get", key = "{item}" }
"""

JS = """import { App } from "sluice-runtime"; import { z } from "zod";
import { catalogTools, recorded, tools } from "sluice-runtime/ai";
import { generateText, stepCountIs } from "ai";
const app = new App({ gateways: [process.argv[2]] });
const scanIn = app.configured("scan_in", z.object({ item: z.string() }), z.unknown());
const given = process.argv[3] === "True" ? catalogTools(await app.client(), ["scan_in"]) : tools(scanIn);
const scan = (toolCallId) => ({ type: "tool-call", toolCallId, toolName: "scan_in", input: '{"item": "crate"}' });
const doGenerate = async ({ prompt }) => ({
  content: prompt.length === 1 ? [scan("first"), scan("second")] : [{ type: "text", text: "Both are in." }],
  finishReason: { unified: prompt.length === 1 ? "tool-calls" : "stop" },
  usage: { inputTokens: {}, outputTokens: {} },
  warnings: [],
});
const model = { specificationVersion: "v3", provider: "script", modelId: "clerk", supportedUrls: {}, doGenerate };
const settings = { model, prompt: "Scan two crates in.", tools: given, stopWhen: stepCountIs(4) };
await app.run(async (tx) => (await generateText(recorded(tx, settings))).text);
console.log((await app.run((tx) => tx.call("count", { item: "crate" }))).value);
await app.stop();
"""


def trial():
    with open(config := f"{_rig.TMP}/sluice.toml", "w") as file:
        file.write(CONFIG)
    return 2, _rig.output(_rig.node_command(JS), _rig.dev("--config", config), str(CONTROL))


_rig.main(trial)
