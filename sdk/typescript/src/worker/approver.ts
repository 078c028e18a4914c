// Answers the requests of workflows that wait for a yes.
import { readFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { SluiceError } from "../errors.js";
import type { TlsOptions } from "../link/stream.js";
import { decode } from "../values/json.js";

const timeoutMs = 30_000;

/** A request for a yes. Its digest stands for all of its effects, so show them all. */
export interface Approval {
  workflow: string;
  digest: string;
  effects: { tool: string; arguments: unknown; needsApproval: boolean }[];
}

/** The token must be an approver's or an operator's, which no worker should have. The defaults are an App's. */
export interface ApproverConfig {
  gateway?: string;
  token?: string;
  tls?: TlsOptions;
}

interface Pending {
  workflow: string;
  digest: string;
  preview: { effects: { tool: string; arguments?: unknown; needs_approval?: boolean }[] };
}

/** Says yes or no to the workflows that wait for it. */
export class Approver {
  readonly #config: ApproverConfig;

  constructor({ gateway, token = process.env.SLUICE_TOKEN, tls }: ApproverConfig = {}) {
    if (!gateway && process.env.SLUICE_CA) tls ??= { ca: readFileSync(process.env.SLUICE_CA, "utf8") };
    this.#config = { gateway: gateway ?? (process.env.SLUICE_GATEWAY || "127.0.0.1:7420").split(",")[0].trim(), token, tls };
  }

  /** Returns the oldest hundred requests. */
  async pending(): Promise<Approval[]> {
    const { pending = [] } = (await this.#post("ListApprovals", {})) as { pending?: Pending[] };
    return pending.map(({ workflow, digest, preview }) => {
      const effects = preview.effects.map((effect) => ({ tool: effect.tool, arguments: effect.arguments, needsApproval: effect.needs_approval ?? false }));
      return { workflow, digest, effects };
    });
  }

  /** Says yes to the very effects of a request. It throws if the workflow now asks for others. */
  async approve({ workflow, digest }: Approval): Promise<void> {
    await this.#post("Judge", { workflow, digest, kind: "APPROVE" });
  }

  /** Ends the workflow for good, and tells it the reason. */
  async deny({ workflow, digest }: Approval, reason = ""): Promise<void> {
    await this.#post("Judge", { workflow, digest, kind: "DENY", reason });
  }

  async #post(method: string, body: object): Promise<unknown> {
    const { gateway, token, tls } = this.#config;
    const cluster = process.env.SLUICE_CLUSTER;
    const headers = { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }), ...(cluster && { "Sluice-Cluster": cluster }) };
    const options = { ...tls, method: "POST", headers, signal: AbortSignal.timeout(timeoutMs) };
    const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
      const request = (tls ? https : http).request(`${tls ? "https" : "http"}://${gateway}/v1/${method}`, options, resolve);
      request.on("error", (error) => reject(new SluiceError("UNAVAILABLE", `${method} has had no answer: ${error.message}`))).end(JSON.stringify(body));
    });
    const { statusCode = 500 } = response;
    const answer = await text(response);
    if (statusCode !== 200) throw new SluiceError(statusCode >= 500 ? "UNAVAILABLE" : "INVALID", `${method} answered ${statusCode}: ${answer.slice(0, 2000)}`);
    return decode(answer);
  }
}
