// A throwaway cluster for your own tests. docs/testing.md is the guide.
import { type ChildProcessByStdio, spawn } from "node:child_process";
import { createInterface } from "node:readline";
import type { Readable, Writable } from "node:stream";
import type { App } from "./app/app.js";
import type { HostedFunction } from "./app/functions.js";
import { Refused, Retry } from "./errors.js";
import { encode } from "./values/json.js";
import { Approver } from "./worker/approver.js";

const graceMs = 1000;

/** What a cluster is started with. */
export interface ClusterOptions {
  /** They are started against the cluster, whatever gateways they were given, and stopped with it. */
  apps?: App[];
  /** The path of a sluice.toml. */
  config?: string;
  /**
   * The functions, and the names of the services, tools and collections, that may really be called.
   * HTTP and PostgreSQL servers on loopback need no naming. Any other call that has no fake is refused, and fails the test.
   */
  real?: (string | HostedFunction<any, unknown>)[];
}

/** What a faked tool has been sent. */
export interface Fake<In = any> {
  /** The arguments of each call so far, refused ones included. */
  readonly calls: In[];
  /** Those of each call that has been undone. */
  readonly undone: In[];
}

/** The cluster could not start, fake a tool or settle, or it has refused a call that is neither faked nor real. */
export class ClusterError extends Error {
  override name = "ClusterError";
}

/** A line from `sluice test-cluster`, as internal/node/throwaway/pipes.go describes it. */
interface Line {
  id: number;
  error?: string;
  failure?: string;
  gateway: string;
  call?: number;
  tool: string;
  arguments: unknown;
  undo?: boolean;
}

function nameOf(tool: string | HostedFunction<any, unknown>): string {
  const name = typeof tool === "string" ? tool : tool.tool;
  if (!name) throw new TypeError("that is not a tool: give one of an app's functions, or a tool's name");
  return name;
}

/** A real cluster with its data in memory. The program is $SLUICE_BINARY, or else the `sluice` on the PATH, where npm's scripts have it. */
export class Cluster {
  #gateway = "";
  readonly #child: ChildProcessByStdio<Writable, Readable, null>;
  readonly #ended: Promise<ClusterError>;
  readonly #asked: ((line: Line) => void)[] = []; // by id
  readonly #fakes = new Map<string, Fake & { answer?: (input: any) => unknown }>();
  readonly #failures: unknown[] = [];
  readonly #apps: App[] = [];

  private constructor(flags: string[]) {
    this.#child = spawn(process.env.SLUICE_BINARY || "sluice", ["test-cluster", ...flags], { stdio: ["pipe", "pipe", "inherit"] });
    this.#child.stdin.on("error", () => {}); // which #ended reports
    this.#ended = new Promise((resolve) => {
      this.#child.on("error", (cause) => resolve(new ClusterError("the program sluice cannot be run: put it on the PATH, or set SLUICE_BINARY", { cause })));
      this.#child.on("close", (status, signal) => resolve(new ClusterError(`sluice test-cluster has ended with status ${status ?? signal}`)));
    });
    createInterface(this.#child.stdout).on("line", (text) => {
      const line: Line = JSON.parse(text);
      if (line.call) void this.#serve(line);
      else if (line.failure) this.#failures.push(new ClusterError(line.failure));
      else this.#asked[line.id](line);
    });
  }

  /** Resolves once the cluster and its apps are running. */
  static async start({ apps = [], config, real = [] }: ClusterOptions = {}): Promise<Cluster> {
    const cluster = new Cluster([...(config ? ["--config", config] : []), ...real.map((tool) => `--real=${nameOf(tool)}`)]);
    try {
      cluster.#gateway = (await cluster.#nextEnd()).gateway;
      for (const app of apps) {
        app.redirect(cluster.#gateway);
        cluster.#apps.push(app);
        await app.start();
      }
    } catch (error) {
      await cluster.stop();
      throw error;
    }
    return cluster;
  }

  /** Its address, for more clients. The console is there too. */
  get gateway(): string {
    return this.#gateway;
  }

  /** Answers the workflows that wait for a yes. */
  get approver(): Approver {
    return new Approver({ gateway: this.#gateway });
  }

  /**
   * Answers a tool's calls in place of its service or its function. The tool keeps its tier.
   * answer may throw Refused or Retry, and any other error fails the test. Without it every call is accepted, with the result null.
   */
  async fake<In = any>(tool: string | HostedFunction<In, unknown>, answer?: (input: In) => unknown): Promise<Fake<In>> {
    const fake = { calls: [], undone: [], answer };
    const name = nameOf(tool);
    this.#fakes.set(name, fake);
    await this.#ask({ fake: name });
    return fake;
  }

  /**
   * Lets time pass for delays, time-outs of stages, pauses between tries and schedules.
   * It settles at each moment at which one of them is due. No clock of this machine changes.
   */
  async skip(ms: number, timeoutMs = 60_000): Promise<void> {
    try {
      await this.#ask({ skip_ms: Math.ceil(ms), patience_ms: Math.ceil(timeoutMs) });
    } finally {
      this.#throwFailure();
    }
  }

  /** Waits until every submitted workflow that can run has run, and every effect is delivered or parked. */
  settle(timeoutMs?: number): Promise<void> {
    return this.skip(0, timeoutMs);
  }

  /** Stops the apps and the cluster, whose data is then gone. */
  async stop(): Promise<void> {
    try {
      for (const app of this.#apps.splice(0)) {
        await app.stop(graceMs);
        app.redirect(undefined);
      }
      await this.#ask({ ends: true }).catch(() => {}); // which refuses what is owed and has no fake, unless the cluster has ended already
    } finally {
      this.#child.kill("SIGKILL"); // it has nothing to save
      await this.#ended;
    }
    this.#throwFailure();
  }

  #throwFailure(): void {
    if (this.#failures.length > 0) throw this.#failures.splice(0)[0];
  }

  #ask(request: object): Promise<Line> {
    this.#write({ id: this.#asked.length, ...request });
    return this.#nextEnd();
  }

  async #nextEnd(): Promise<Line> {
    const line = await Promise.race([new Promise<Line>((resolve) => this.#asked.push(resolve)), this.#ended]);
    if (line instanceof ClusterError) throw line;
    if (line.error) throw new ClusterError(line.error);
    return line;
  }

  #write(line: object): void {
    this.#child.stdin.write(`${encode(line, "what the test gave")}\n`);
  }

  async #serve(line: Line): Promise<void> {
    try {
      this.#write({ call: line.call, ...(await this.#answer(line)) });
    } catch (failure) {
      this.#failures.push(failure);
      this.#write({ call: line.call, kind: "refused", reason: "its fake has failed" });
    }
  }

  async #answer({ tool, arguments: input, undo }: Line): Promise<object> {
    const fake = this.#fakes.get(tool)!;
    (undo ? fake.undone : fake.calls).push(input);
    try {
      return { kind: "done", value: undo ? null : ((await fake.answer?.(input)) ?? null) };
    } catch (error) {
      if (error instanceof Refused) return { kind: "refused", reason: error.message, value: error.data };
      if (error instanceof Retry) return { kind: "retry", reason: error.message };
      throw error;
    }
  }
}
