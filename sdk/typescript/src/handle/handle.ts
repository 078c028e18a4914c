// Each function is given a tx of its own, which does one thing at a time, and ends when that function does.
// So nothing has to find out whose code is running, and a change cannot be left behind or lose a race unseen.
import { MissingTx, SluiceError } from "../errors.js";
import { digest } from "../link/assignment.js";
import { type Schedule, submitRequest } from "../link/submissions.js";
import { Woke } from "../link/woke.js";
import { type Answer, valueIn } from "../run/answer.js";
import type { Attempt } from "../run/job.js";
import type { Run } from "../run/run.js";
import type { CallOptions, Change, Retraction, Tx } from "../run/tx.js";
import { asStop, isStop, mustBeHandled } from "../run/unhandled.js";
import { decode, encode } from "../values/json.js";
import type { Schema } from "../values/schema.js";
import { finished } from "../values/values.js";
import { Layer } from "./layer.js";
import { Readings } from "./readings.js";
import { takeSnapshot } from "./snapshot.js";
import { loaderFor, refuseInSnapshot, runStep, type Step, Trail } from "./steps.js";
import { framesBeyond, isInAnUnadaptedTool, onSluicesBehalf } from "./unadapted.js";

/** What a tx is asked to do, as an error would name it. */
export type Task = string | Loop;

/** A task whose end cannot be seen, such as an agent. If its caller goes on while it has the tx, it has stopped, and counts as having thrown. */
interface Loop {
  toString(): string;
  stopped(): void;
}

/** Returns the first argument of a call, or throws an error that shows how that call is written. */
export function handleOf(tx: unknown, line: string): TxHandle {
  if (tx instanceof TxHandle) return tx;
  const [name] = /\S+?(?=\()/.exec(line)!;
  const source = "Each workflow and transactional function is given one, as in app.run((tx) => …) or (tx, input) => …";
  throw new MissingTx(`${name} was called outside a workflow, or without its tx: write ${line}. ${source}`);
}

/** Throws if a function with a tx has called the present code, or awaits it. AsyncLocalStorage would slow down every promise of the process. */
export function refuseInsideAWorkflow(what: string, advice: string): void {
  if (framesBeyond(onSluicesBehalf).length > 0) throw new SluiceError("INVALID", `${what} was called inside a workflow, but would stand after an abort, and be repeated by a repair: ${advice}`);
}

/** Runs a workflow's function once. */
export async function enterWorkflow(run: Run, fn: (tx: Tx) => unknown): Promise<unknown> {
  const { branch } = run.owner.info;
  const tx = new TxHandle("the workflow", new Layer(run), new Trail(branch > 0 ? `branch ${branch}/` : ""), new Readings());
  try {
    const value = await runWithOwnTx(tx, fn);
    const change = run.copies.findChange();
    if (change) run.refuse(`${change}: change a copy of your own, and write a record with update`);
    if (!run.declined) return value;
  } catch (error) {
    if (!run.declined || !isStop(error)) throw error;
  }
  throw run.declined.error;
}

async function runWithOwnTx<T>(tx: TxHandle, fn: (tx: TxHandle) => T): Promise<Awaited<T>> {
  let value;
  try {
    value = finished(await onSluicesBehalf(() => fn(tx)), tx.name);
  } catch (error) {
    tx.endWithError(error);
    throw error;
  }
  tx.end();
  return value;
}

export class TxHandle implements Tx {
  /** By resource, each record as its function first read it, with that function's writes since. */
  readonly firstReadings = new Map<string, unknown>();
  readonly #reads = new Set<{ task: Task }>();
  #busyWith?: Task;
  #ending?: "returned" | "thrown";

  constructor(
    readonly name: string,
    readonly layer: Layer,
    readonly trail: Trail,
    readonly readings: Readings,
  ) {}

  get state(): Run {
    return this.layer.run;
  }

  get id(): string {
    const { caller, id } = this.state.owner.job;
    return caller?.workflow ?? id;
  }

  get attempt(): Attempt {
    return this.state.owner.info;
  }

  get run(): number {
    return this.state.run;
  }

  get branch(): number {
    return this.attempt.branch;
  }

  get changes(): readonly Change[] {
    return this.state.changes;
  }

  get fenced(): boolean {
    return !!this.state.unfenced;
  }

  get signal(): AbortSignal {
    return this.state.owner.life.signal;
  }

  get submitted(): boolean {
    return this.state.submitted;
  }

  get woke(): Woke {
    const { assignment } = this.state.owner.job;
    if (!assignment?.given.woke) throw new SluiceError("INVALID", "tx.woke is only for a workflow that was submitted with after, or by onFailure");
    return new Woke(assignment.given.woke, () => (this.state.sawRefusal = assignment.sawRefusal = true));
  }

  #unfinished(): Task | undefined {
    const [read] = this.#reads;
    return this.#busyWith ?? read?.task;
  }

  /** Follows its function's return, which must not come in the middle of its work, as between a debit and its credit. */
  end(): void {
    this.#ending = "returned";
    const left = this.#unfinished();
    if (left && !this.state.declined) this.#refuseBeside(left, `${this.name} returned before it had awaited ${left.toString()}`);
  }

  /** Follows its function's error. What is still running may yet change something, so the caller cannot be told that nothing has. */
  endWithError(error: unknown): void {
    this.#ending = "thrown";
    if (this.#busyWith) this.#abandon(this.#busyWith, error);
  }

  #abandon(task: Task, error: unknown): void {
    if (typeof task !== "string" && !this.state.declined && !this.state.owner.life.over) task.stopped();
    this.state.decline(error);
  }

  /** An overlap is a mistake in the program. A loop may have stopped for a stale answer or a model's whim, so it is validated, and tried again. */
  #refuseBeside(occupant: Task, message: string): void {
    if (typeof occupant === "string") this.state.refuse(message);
    this.#abandon(occupant, new SluiceError("INVALID", message));
    this.state.check();
  }

  #requireFree(task: Task, occupant?: Task): void {
    this.state.check();
    if (this.#ending) {
      const message = `${task.toString()} was given the tx of ${this.name}, which has ended: await all that you start`;
      if (this.#ending === "thrown") throw asStop(new SluiceError("INVALID", message)); // its writes have gone, and its caller may go on
      this.state.refuse(message);
    }
    if (occupant) {
      const advice = "Await that first, or write await tx.all((tx) => first(tx), (tx) => second(tx)). Inside a function, use that function's own tx";
      this.#refuseBeside(occupant, `${task.toString()} was given a tx that is still busy with ${occupant.toString()}. ${advice}`);
    }
  }

  #requireOwn(task: Task): void {
    this.#requireFree(task, this.#unfinished());
    if (!isInAnUnadaptedTool()) return;
    this.state.refuse(`${task.toString()} came from an agent without Sluice's adapter, so half of its work could commit: pass its settings through recorded(tx, settings)`);
  }

  /** Runs a job that has this tx to itself, from this very call until the job ends. */
  async lend<T>(task: Task, job: () => Promise<T>): Promise<T> {
    this.#requireOwn(task);
    this.#busyWith = task;
    try {
      return await job();
    } catch (error) {
      throw this.#reported(error);
    } finally {
      this.#busyWith = undefined;
    }
  }

  /** Runs a job that changes nothing, and so may overlap others. */
  async read<T>(task: Task, job: () => Promise<T>): Promise<T> {
    this.#requireFree(task, this.#busyWith);
    const read = { task };
    this.#reads.add(read);
    try {
      return await job();
    } catch (error) {
      throw this.#reported(error);
    } finally {
      this.#reads.delete(read);
    }
  }

  #reported(error: unknown): unknown {
    return this.#ending ? asStop(error) : mustBeHandled(error, this.state);
  }

  /** Runs a function whole or not at all, with a tx of its own. The caller has made sure that this tx does nothing else meanwhile. */
  enter<T>(name: string, fn: (tx: TxHandle) => T, repeat = false): Promise<Awaited<T>> {
    return this.layer.whole(this.readings, (layer, readings) => runWithOwnTx(new TxHandle(name, layer, this.trail, readings), fn), repeat);
  }

  all(...functions: readonly ((tx: Tx) => unknown)[]): Promise<any> {
    if (functions.some((fn) => typeof fn !== "function")) throw new TypeError("tx.all takes functions: write await tx.all(...items.map((item) => (tx) => ship(tx, item)))");
    const sideBySide = async (layer: Layer, readings: Readings) => {
      const trails = this.trail.fork(functions.length);
      const handles = trails.map((trail) => new TxHandle("a function of tx.all", layer, trail, new Readings(readings)));
      const endings = await Promise.allSettled(functions.map((fn, i) => runWithOwnTx(handles[i], fn)));
      for (const handle of handles) readings.learn(handle.readings);
      this.trail.join(trails);
      return endings.map((ending) => {
        if (ending.status === "rejected") throw ending.reason;
        return ending.value;
      });
    };
    return this.lend("tx.all", () => this.layer.whole(this.readings, sideBySide));
  }

  call<T>(tool: string, args?: object, options?: CallOptions): Promise<T> {
    return this.calling(tool, async () => valueIn(await this.send(tool, { given: args }, options)));
  }

  tryCall(tool: string, args?: object, options?: CallOptions): Promise<Answer> {
    return this.calling(tool, () => this.send(tool, { given: args }, options));
  }

  /** Runs a job that sends one call of a tool. */
  calling<T>(tool: string, job: () => Promise<T>): Promise<T> {
    return this.state.isRead(tool) ? this.read(`a call of ${tool}`, job) : this.lend(`a call of ${tool}`, job);
  }

  /** Makes a call, with its arguments or with a function that prepares them. */
  async send(tool: string, args: { given?: object } | { prepare: () => Promise<unknown> }, { signal, repeat = false }: CallOptions = {}): Promise<Answer> {
    const [{ preparations }, path] = [this.state, `the arguments of ${tool}`];
    const argumentsJson = "prepare" in args ? encode(await preparations.take(args.prepare), path) : encode(args.given ?? {}, path);
    if (!("prepare" in args) && !preparations.isFree) await preparations.take(() => {});
    const abandon = () => this.state.giveUp(new Error(`a call of ${tool} was abandoned`, { cause: signal?.reason }));
    if (signal?.aborted) abandon();
    signal?.addEventListener("abort", abandon);
    try {
      const answer = await this.layer.call(tool, argumentsJson, repeat || !!this.state.listed(tool)?.repeat);
      this.trail.hear(`${tool} ${argumentsJson}`, [answer.kind, answer.json, answer.error?.message]);
      return answer;
    } finally {
      signal?.removeEventListener("abort", abandon);
    }
  }

  step(name: string, input: unknown, fn: (signal: AbortSignal) => unknown, options?: { pure?: boolean; result?: Schema<any, unknown> }): Promise<any> {
    if (!options?.pure) {
      const advice = `declare const think = app.recorded(${JSON.stringify(name)}, schema, fn), and write await think(tx, input)`;
      throw new TypeError(`a closure is a step only with { pure: true }, which promises that it uses nothing but its input. Otherwise ${advice}`);
    }
    return this.lend(`step ${name}`, async () => {
      const spell = () => encode(input, `the input of step ${name}`);
      const inputJson = spell();
      const checked: Step["fn"] = async ({ signal }) => {
        const result = await fn(signal);
        if (spell() !== inputJson) throw new TypeError(`step ${name} has changed its input, which a run that reuses it would not do: return the new value`);
        return result;
      };
      return this.record({ name, inputJson, pure: true, fn: checked, load: loaderFor(name, options.result, this.submitted) });
    });
  }

  snapshot(fn: (tx: Tx) => unknown): Promise<any> {
    if (typeof fn !== "function") throw new TypeError("tx.snapshot takes a function: write await tx.snapshot((tx) => openOrders(tx))");
    return this.lend("tx.snapshot", () => takeSnapshot(this.state, this.trail, fn, enterWorkflow));
  }

  /** Runs a step, for a job that has this tx to itself. */
  record(step: Step): Promise<any> {
    return runStep(this.state, this.trail, step);
  }

  submit(name: string, input?: unknown, schedule?: Schedule): string {
    this.#requireOwn("tx.submit");
    return this.addSubmission(name, input, schedule);
  }

  addSubmission(name: string, input?: unknown, schedule?: Schedule): string {
    const { owner, submissions } = this.state;
    const request = submitRequest(name, input, schedule);
    this.state.check();
    request.derived = !request.workflow;
    request.workflow ||= `${name}/${digest(owner.job.id, request.inputJson, String(submissions.length))}`;
    submissions.push(request);
    this.layer.addEffect({});
    return request.workflow;
  }

  pause<T>(question: unknown): T {
    const { assignment } = this.state.owner.job;
    if (!assignment) throw new SluiceError("INVALID", "only a workflow that was submitted by name can pause");
    const valueJson = encode(question, "the question");
    this.#requireOwn("tx.pause");
    const identity = `?${valueJson}`;
    const key = digest(this.trail.place(identity));
    const answer = assignment.recorded.get(key);
    this.state.questions++;
    if (answer === undefined) {
      this.state.leaveFence();
      assignment.pause ??= { attempt: this.attempt.id, question: { key: Buffer.from(key, "hex"), valueJson }, questionNumber: this.state.questions };
      this.state.abort(new SluiceError("SUSPENDED", "it is paused until its question is answered"));
    }
    this.trail.pass(identity);
    this.trail.hear(identity, answer);
    return decode(answer || "null");
  }

  provisional<T>(send: (event: T | Retraction) => void): (event: T) => void {
    this.state.check();
    return this.state.openStream(send);
  }

  afterCommit(fn: () => unknown): void {
    this.#requireOwn("tx.afterCommit");
    refuseInSnapshot(this.state, "tx.afterCommit");
    this.state.afterCommit.push(fn);
    this.layer.addEffect({});
  }
}
