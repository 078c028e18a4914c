import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";

for (const minify of [false, true]) {
  test(`a bundle that is ${minify ? "" : "not "}minified refuses only the agent that lacks the adapter`, () => {
    const { outputFiles } = buildSync({ entryPoints: [fileURLToPath(new URL("captured_tx.js", import.meta.url))], bundle: true, platform: "node", minify, write: false });
    const endings = execFileSync(process.execPath, ["--input-type=commonjs"], { input: outputFiles[0].text, encoding: "utf8", timeout: 120_000 });
    assert.match(endings, /recorded\(tx, settings\)\ncommitted\ncommitted\n$/);
  });
}
