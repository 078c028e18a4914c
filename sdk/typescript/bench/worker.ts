/**
 * The workers of `sluice bench --sdk typescript`.
 *
 * The bench draws every arrival into a file of plans, or submits each plan. This program runs them through the SDK, and logs what it sent
 * and was told. internal/lab/load/plans.go describes the plans, and internal/lab/history/lines.go the log. The steps
 * mean what they mean in internal/lab/load/script.go.
 *
 * @module
 */
import { createReadStream, existsSync, openSync, readFileSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as timer } from "node:timers/promises";
import { type Answer, type Attempt, causeOf, type Client, connect, Fail, type Observer, Placeholder, type Tx } from "../src/index.js";

interface Shape {
  steps: { verb: string; optional: boolean; stub: boolean }[];
  rethink: boolean;
  priced: boolean;
  payload: number;
  hang_limit: number;
}

interface Setup {
  gateways: string[];
  local_gateway: string;
  ca: string;
  workers: string[];
  log: string;
  end: number;
  patience: number;
  until?: string;
  exposed: boolean;
  shapes: Record<string, Shape>;
}

interface Plan {
  workflow: number;
  id: string;
  worker: number;
  at: number;
  shape: string;
  declared?: string[];
  scope?: string[];
  branches: { qty: number; abort: boolean; keys: string[]; think: number[] | null; rethink: number[] }[];
}

interface Step {
  verb: string;
  key: string;
  amount: number;
  value: number;
  refused: boolean;
  sent: number;
  answered: number;
}

const mistakes = ["INVALID", "UNKNOWN_TOOL", "TOO_LARGE", "ID_REUSED", "REFUSED_AT_COMMIT"];
/** The verbs that are told a number, and where that is if the answer is an object. */
const valued: Record<string, string> = { get: "n", balance: "balance", quote: "price" };
// The caller of a submitted workflow goes by these words.
const declined = new Fail("declined after a refusal");
const withdrawn = new Fail("aborted by its own choice");
const noise = Buffer.from(Array.from({ length: 256 << 10 }, () => 97 + Math.floor(Math.random() * 26))).toString();

/** Date.now() rounds down to a millisecond, so the largest difference that is seen is the true one. */
let clockOffsetMs = -Infinity;
for (let sample = 0; sample < 200_000; sample++) clockOffsetMs = Math.max(clockOffsetMs, Date.now() - performance.now());

/** In microseconds since 1970, like every time here. */
function now(): number {
  return Math.floor((performance.now() + clockOffsetMs) * 1000);
}

/** Node's timers may fire early, which would shorten a pause that the added wait subtracts in full. */
async function sleepUntil(at: number, signal?: AbortSignal): Promise<void> {
  while (now() < at) await timer(Math.ceil((at - now()) / 1000), undefined, { signal });
}

function statusOf(error: unknown): string {
  if (error === undefined) return "committed";
  if (error === declined || causeOf(error)?.code === "REFUSED_AT_COMMIT") return "declined";
  return error === withdrawn ? "aborted" : "failed";
}

function padding(workflow: number, index: number, size: number): string {
  const start = (workflow * 7919 + index * 104729) % noise.length;
  return noise.slice(start, start + size).padEnd(size, noise);
}

/** The process's log. */
class History {
  pending = "";

  constructor(readonly file: number) {}

  /** Ends the process if it fails: a history with a hole cannot be checked, and the run must not commit. */
  flush(): void {
    try {
      writeFileSync(this.file, this.pending);
      this.pending = "";
    } catch (error) {
      console.error("write the history:", error);
      process.exit(1);
    }
  }
}

/** One speculative copy of a workflow, and what it has paid over all its attempts. */
class Branch {
  begin = { begin_sent: 0, begin_acked: 0 };
  ended = 0;
  error: unknown;
  think = 0;
  repairs = 0;
  rethinks = 0;
  repeated = 0;
  readonly waits: object[] = [];
  readonly #thoughtIn: number[] = []; // by step, the last attempt that finished its pause
  readonly #called: boolean[] = [];
  readonly #placeholders: Placeholder[] = [];
  #attempt = 0;
  #steps: Step[] = []; // of the latest run
  #seen: Step[] = []; // the steps of the attempt's last run that was not fenced
  #fenced = false; // as in history.Run, as is the next
  #outward = false;

  constructor(
    readonly workflow: Workflow,
    readonly number: number,
    readonly plan: Plan["branches"][number],
  ) {}

  async run(tx: Tx): Promise<string> {
    const repair = this.#attempt === this.workflow.attempt;
    if (!repair || !this.#fenced) this.#seen = repair ? this.#steps : [];
    if (repair) this.repairs++;
    [this.#attempt, this.#steps, this.#fenced, this.#outward] = [this.workflow.attempt, [], tx.fenced, false];
    const ending = await this.#makeSteps(tx, this.#seen);
    const name = `t${this.#attempt}.b${this.number}.r${tx.run}`;
    const begin = { ...this.begin, declared: this.workflow.plan.declared };
    this.workflow.log("run", { name, ending, qty: this.plan.qty, at: now(), steps: this.#steps, fenced: this.#fenced, outward: this.#outward, ...begin });
    if (ending !== "sealed") throw ending === "refused" ? declined : withdrawn;
    return name;
  }

  async #makeSteps(tx: Tx, seen: Step[]): Promise<string> {
    let mayRethink = this.workflow.shape.rethink;
    for (const [index, step] of this.workflow.shape.steps.entries()) {
      if (this.plan.think) await tx.step(String(index), null, (signal) => this.#pause(index, signal), { pure: true });
      const made = await this.#call(tx, index, step.verb);
      this.#steps.push(made);
      if (mayRethink && seen[index] && (made.value !== seen[index].value || made.refused !== seen[index].refused)) {
        mayRethink = false;
        await tx.step(`rethink ${tx.run}`, null, (signal) => this.#rethink(tx.run, signal), { pure: true });
      }
      if (made.refused && !step.optional) return "refused";
    }
    return this.plan.abort ? "withdrawn" : "sealed";
  }

  async #pause(index: number, signal: AbortSignal): Promise<void> {
    const pause = this.plan.think![index];
    this.#outward = true;
    await sleepUntil(now() + pause, signal);
    if (this.workflow.setup.until) this.workflow.log("pause", { attempt: this.#attempt, step: index, think: pause });
    if (!this.#thoughtIn[index]) this.think += pause;
    if (this.#thoughtIn[index] === this.#attempt) this.repeated++;
    this.#thoughtIn[index] = this.#attempt;
  }

  async #rethink(run: number, signal: AbortSignal): Promise<void> {
    this.rethinks++;
    this.#outward = true;
    await sleepUntil(now() + this.plan.rethink[run % this.plan.rethink.length], signal);
  }

  async #call(tx: Tx, index: number, verb: string): Promise<Step> {
    const key = this.plan.keys[index];
    const amount = this.#amount(verb, key);
    const args = this.#arguments(index, verb, key, amount);
    const first = !this.#called[index];
    this.#called[index] = true;
    const sent = now();
    const answer = await tx.tryCall(verb === "rewrite" ? "put" : verb, args, { repeat: true });
    const made = { verb, key, amount, value: 0, refused: answer.kind === "REFUSED", sent, answered: now() };
    this.#outward ||= answer.waits.length > 0;
    if (first && this.workflow.shape.steps[index].stub) this.#noteWait(made, answer);
    if (made.refused) return made;
    if (answer.error) throw answer.error;
    if ((verb === "charge" || verb === "credit") && !this.workflow.shape.steps[index].stub) {
      const entry = { account: key, amount: verb === "charge" ? -amount : amount };
      await tx.call("enter", { id: this.#memo(index), entry }, { repeat: true });
    }
    const value = JSON.parse(answer.json);
    if (verb === "book") this.#placeholders[index] = new Placeholder(value);
    if (verb in valued) made.value = typeof value === "object" ? value[valued[verb]] : value;
    return made;
  }

  #noteWait(made: Step, { waits }: Answer): void {
    const requests = waits.map((wait) => [Number(wait.answered), Number(wait.elapsedUs), Number(wait.serviceUs)]);
    if (requests.length > 0) this.waits.push({ ...made, requests });
  }

  #amount(verb: string, key: string): number {
    const { qty } = this.plan;
    if (verb === "put" || verb === "rewrite") {
      const read = this.#steps.findLast((step) => step.verb === "get" && step.key === key)?.value ?? 0;
      return verb === "put" ? read + qty : (31 * read + qty) % 1_000_003;
    }
    if ((verb === "charge" || verb === "credit") && this.workflow.shape.priced) {
      const exact = this.#steps.filter((step) => step.verb === "get" || step.verb === "balance");
      return qty + (exact.reduce((sum, step) => sum + step.value, 0) % 10);
    }
    return ["check", "reserve", "restock", "charge", "credit"].includes(verb) ? qty : 0;
  }

  #arguments(index: number, verb: string, key: string, amount: number): object {
    const { plan, shape } = this.workflow;
    if (verb === "quote") return {};
    if (verb === "get") return { key };
    if (verb === "balance") return { account: key };
    if (verb === "check" || verb === "reserve" || verb === "restock") return { key, qty: amount };
    if (verb === "put" || verb === "rewrite") return { key, value: shape.steps[index].stub ? amount : { n: amount } };
    const memo = this.#memo(index);
    if (verb === "charge" || verb === "credit") return { account: key, amount, memo };
    const effect = { subject: key, memo, padding: padding(plan.workflow, index, shape.payload) };
    return verb === "book" ? effect : { ...effect, body: this.#mailBody() };
  }

  #memo(index: number): string {
    return `w${this.workflow.plan.workflow}.t${this.#attempt}.b${this.number}.s${index}`;
  }

  #mailBody(): string {
    const quoted = this.#steps.flatMap(({ verb, refused, value }, index) => {
      if (refused) return `${verb}${index}=refused`;
      if (verb in valued) return `${verb}${index}=${value}`;
      return verb === "book" ? `book${index}=${this.#placeholders[index].ref("reference")}` : [];
    });
    return quoted.join(" ");
  }
}

/** Drives one arrival to its end, and writes its history. */
class Workflow {
  attempt = 0;
  readonly shape: Shape;
  readonly branches: Branch[];

  constructor(
    readonly setup: Setup,
    readonly history: History,
    readonly plan: Plan,
  ) {
    this.shape = setup.shapes[plan.shape];
    this.branches = plan.branches.map((branch, number) => new Branch(this, number, branch));
  }

  log(kind: string, fields: object): void {
    this.history.pending += `${JSON.stringify({ kind, workflow: this.plan.workflow, ...fields })}\n`;
    if (this.setup.exposed || kind === "run") this.history.flush();
  }

  async run(client: Client): Promise<void> {
    this.log("arrival", { shape: this.plan.shape, at: this.plan.at });
    const { error, ended, think, waits } = await this.#attemptUntilOutOfPatience(client);
    const status = statusOf(error);
    if (status === "failed") console.error(`workflow ${this.plan.workflow} failed:`, error);
    const total = (count: "repairs" | "rethinks" | "repeated") => this.branches.reduce((sum, b) => sum + b[count], 0);
    const counts = { repairs: total("repairs"), rethinks: total("rethinks"), repeated: total("repeated") };
    this.log("end", { status, code: causeOf(error)?.code, at: ended, attempt: this.attempt, think, waits, ...counts });
  }

  async #attemptUntilOutOfPatience(client: Client): Promise<Branch> {
    for (let backoffMs = 10; ; backoffMs = Math.min(2 * backoffMs, 1000)) {
      const deciding = await this.#attemptOnce(client);
      const cause = causeOf(deciding.error);
      if (!cause || mistakes.includes(cause.code)) return deciding;
      const next = now() + (cause.retryAfterMs + Math.random() * backoffMs) * 1000;
      if (next > this.plan.at + this.setup.patience) return deciding;
      await sleepUntil(next);
    }
  }

  /** Returns the branch that committed; else one that failed, since it might have; else the last to give up. */
  async #attemptOnce(client: Client): Promise<Branch> {
    this.attempt++;
    const { id, shape: input, scope, at } = this.plan;
    const signal = AbortSignal.timeout(Math.max(Math.ceil((at + this.shape.hang_limit - now()) / 1000), 0));
    const options = { id, input, scope, signal, branches: this.branches.length, maxAttempts: 1, observe: this.observer };
    try {
      return this.branches[(await client.run(options, (tx) => this.branches[tx.branch].run(tx))).branch];
    } catch (error) {
      const failed = this.branches.find((branch) => statusOf(branch.error) === "failed");
      const deciding = failed ?? this.branches.reduce((a, b) => (b.ended > a.ended ? b : a));
      if (deciding.error === undefined) [deciding.error, deciding.ended] = [error, now()];
      return deciding;
    }
  }

  readonly observer: Observer = {
    beginning: ({ branch }) => void (this.branches[branch].begin.begin_sent = now()),
    begun: ({ branch }) => void (this.branches[branch].begin.begin_acked = now()),
    ended: ({ branch }, outcome, error) => {
      const at = now();
      Object.assign(this.branches[branch], { ended: at, error });
      if (!outcome) return;
      const told = { state: outcome.state, epoch: String(outcome.epoch), name: outcome.result, code: outcome.error?.code };
      this.log("outcome", { attempt: this.attempt, branch, at, ...told });
    },
  };
}

/** Runs submitted workflows until their caller has finished. Only its first run says which workflow an attempt belongs to. */
async function serve(setup: Setup, history: History, clients: Client[]): Promise<void> {
  const stints = new Map<Attempt, { begin: Branch["begin"]; workflow?: Workflow }>();
  const bench = (tx: Tx, plan: Plan) => {
    const stint = stints.get(tx.attempt)!;
    if (!stint.workflow) {
      stint.workflow = new Workflow(setup, history, plan);
      [stint.workflow.attempt, stint.workflow.branches[0].begin] = [tx.attempt.number, stint.begin];
      stint.workflow.log("stint", { attempt: tx.attempt.number, started: stint.begin.begin_sent });
    }
    return stint.workflow.branches[0].run(tx);
  };
  const observe: Observer = {
    beginning: (attempt) => void stints.set(attempt, { begin: { begin_sent: now(), begin_acked: 0 } }),
    begun: (attempt) => void (stints.get(attempt)!.begin.begin_acked = now()),
    ended: (attempt, outcome, error) => {
      const { begin, workflow } = stints.get(attempt)!;
      stints.delete(attempt);
      if (!workflow) return;
      workflow.observer.ended!(attempt, outcome, error);
      const [{ waits, repairs, rethinks }] = workflow.branches;
      workflow.log("stint", { attempt: attempt.number, started: begin.begin_sent, at: now(), waits, repairs, rethinks });
    },
  };
  const servers = await Promise.all(clients.map((client) => client.serve({ bench }, { slots: 100_000, observe })));
  while (!existsSync(setup.until!)) await timer(100);
  await Promise.all(servers.map((server) => server.stop()));
}

async function runOwn(setup: Setup, history: History, clients: Client[], plans: AsyncIterable<string>): Promise<void> {
  const open = new Set<Promise<unknown>>();
  for await (const line of plans) {
    const plan: Plan = JSON.parse(line);
    await sleepUntil(plan.at);
    const running: Promise<unknown> = new Workflow(setup, history, plan).run(clients[plan.worker]).then(() => open.delete(running));
    open.add(running);
  }
  await Promise.all([...open, sleepUntil(setup.end)]); // a fault may yet hit an idle worker
}

const lines = createInterface({ input: createReadStream(process.argv[2]) })[Symbol.asyncIterator]();
const setup: Setup = JSON.parse((await lines.next()).value);
const tls = setup.ca ? { ca: readFileSync(setup.ca) } : undefined;
const clients = await Promise.all(
  setup.workers.map((name) => connect({ gateways: setup.gateways, localGateway: setup.local_gateway, name, tls, signal: AbortSignal.timeout(120_000) })),
);
const history = new History(openSync(setup.log, "a"));
await (setup.until ? serve(setup, history, clients) : runOwn(setup, history, clients, lines));
history.flush();
for (const client of clients) client.close();
