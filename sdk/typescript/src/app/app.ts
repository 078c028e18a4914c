import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { ClosedError } from "../errors.js";
import { refuseInsideAWorkflow } from "../handle/handle.js";
import type { StepContext } from "../handle/steps.js";
import type { Config } from "../link/link.js";
import type { Signalled, Status } from "../link/submissions.js";
import type { Result } from "../result.js";
import type { Placeholder } from "../run/answer.js";
import type { Workflow } from "../run/job.js";
import type { Tx } from "../run/tx.js";
import type { Schema } from "../values/schema.js";
import type { Returned, Sendable } from "../values/values.js";
import { type Client, connect } from "../worker/client.js";
import { detached } from "../worker/detached.js";
import { type Declaration, type Handler, Host, type Logger } from "../worker/host.js";
import { type Offer, Server } from "../worker/server.js";
import { defineConfigured, defineStep, defineTransactional, type FunctionOptions, type RecordedFunction, type StepOptions } from "./declared.js";
import { defineWorkflow, type SubmittableWorkflow, type WorkflowOptions } from "./durable.js";
import { addFunction, type HostedFunction, type Invocation, type IrreversibleOptions, type ReadOptions, type ReversibleOptions } from "./functions.js";
import { Records, type RecordsOptions } from "./records.js";

const connectMs = 15_000;
const lingerMs = 2000;
const quietMs = 200;

/** gateways defaults to $SLUICE_GATEWAY, or else to `sluice dev` on this machine, token to $SLUICE_TOKEN, tls to the authority in the file $SLUICE_CA, and logger to the console. */
export interface AppConfig extends Partial<Config> {
  /** How many held calls, or undos, of each function this process runs at once; 16 by default. */
  slots?: number;
  /** How many submitted workflows it runs at once; 100 by default. With 0 it only submits them. */
  workflowSlots?: number;
}

/** A program's own tools, and the worker that runs them. docs/functions.md is its guide. */
export class App {
  /** @internal */
  readonly logger: Logger;
  readonly #config: AppConfig;
  readonly #declarations: Declaration[] = [];
  readonly #handlers = new Map<string, Handler>();
  readonly #offers: Offer[] = [];
  readonly #steps = new Set<string>();
  #server?: Server;
  #started?: Promise<Client>;
  #host?: Host;
  #stopped = false;
  #testGateway?: string;

  /** Does not connect, so an app can be made while a module loads. */
  constructor(config: AppConfig = {}) {
    if (!Number.isInteger(config.slots ?? 1) || (config.slots ?? 1) < 1) throw new TypeError(`slots must be a whole number from 1, not ${config.slots}`);
    this.#config = config;
    this.logger = config.logger ?? console;
  }

  /** Makes a tool of a function that changes nothing. It runs at once, and may run again. */
  read<In, Out, R>(name: string, input: Schema<In, Out>, fn: ((input: Out) => R) & Sendable<R>, options?: ReadOptions): HostedFunction<In, Returned<R>> {
    return addFunction(this, "read", name, input, fn, options);
  }

  /** Makes a tool of a function that runs at once, and is undone unless its workflow commits. */
  reversible<In, Out, R>(
    name: string,
    input: Schema<In, Out>,
    fn: ((input: Out, invocation: Invocation) => R) & Sendable<R>,
    options: ReversibleOptions<Out, Returned<R>>,
  ): HostedFunction<In, Returned<R>> {
    return addFunction(this, "reversible", name, input, fn, options);
  }

  /**
   * Makes a tool of a function that runs only after its workflow has committed, in any worker. A call
   * resolves with a Placeholder, which stands for the result in the arguments of later irreversible calls.
   */
  irreversible<In, Out>(name: string, input: Schema<In, Out>, fn: (input: Out, invocation: Invocation) => unknown, options?: IrreversibleOptions): HostedFunction<In, Placeholder> {
    return addFunction(this, "irreversible", name, input, fn, options);
  }

  /** Makes a function a workflow that can be submitted, and offers to run it. */
  workflow<In, Out, R>(name: string, input: Schema<In, Out>, fn: (tx: Tx, input: Out) => R, options?: WorkflowOptions<NoInfer<In>>): SubmittableWorkflow<In, Returned<R>> {
    if (this.#started) throw new TypeError("declare everything before the app is started or used");
    if (this.#offers.some((offer) => offer.name === name)) throw new TypeError(`this app has a workflow named ${name} already`);
    const { offer, workflow } = defineWorkflow(() => this.client(), name, input, fn, options);
    this.#offers.push(offer);
    return workflow;
  }

  /** As Client.result. */
  async result<T = unknown>(id: string, signal?: AbortSignal): Promise<T> {
    return (await this.client()).result(id, signal);
  }

  /** As Client.status. */
  async status(id: string, waitMs?: number): Promise<Status> {
    return (await this.client()).status(id, waitMs);
  }

  /** As Client.answer. */
  async answer(paused: Status, answer: unknown): Promise<void> {
    return (await this.client()).answer(paused, answer);
  }

  /** As Client.signal. */
  async signal(id: string, value?: unknown): Promise<Signalled> {
    refuseInsideAWorkflow("app.signal", "send it from an irreversible function");
    return (await this.client()).signal(id, value);
  }

  /** As Client.cancel. */
  async cancel(id: string, reason?: string): Promise<boolean> {
    return (await this.client()).cancel(id, reason);
  }

  /** Declares a collection of records, which the cluster keeps. */
  records<T>(name: string, schema: Schema<any, T>, options?: RecordsOptions<T>): Records<T> {
    return new Records(this, name, schema, options);
  }

  /**
   * Declares a function that happens whole or not at all. It runs at once, in this process, and again in each
   * repair. Its record writes join its caller's when it resolves. If it rejects, they are dropped.
   */
  transactional<In, Out, R>(name: string, input: Schema<In, Out>, fn: (tx: Tx, input: Out) => R, options?: FunctionOptions): HostedFunction<In, Awaited<R>> {
    return defineTransactional(name, input, fn, options);
  }

  /** Gives types to a tool of the cluster's configuration. Leave out the result's schema for a tool that is held, and answers with a Placeholder. */
  configured<In extends object, R = Placeholder>(name: string, args: Schema<In, unknown>, result?: Schema<any, R>, options?: FunctionOptions): HostedFunction<In, R> {
    return defineConfigured(name, args, result, options);
  }

  /**
   * Declares a step: something slow or costly, usually a model call, from JSON to JSON. A repair, or the next worker of a
   * submitted workflow, gets its recorded result if its input is the same, and so is every answer that its tx has had.
   */
  recorded<In, Out, R, Event = any, Result = Returned<R>>(
    name: string,
    input: Schema<In, Out>,
    fn: ((input: Out, context: StepContext<Event>) => R) & Sendable<R>,
    options?: StepOptions<Result>,
  ): RecordedFunction<In, NoInfer<Result>, Event> {
    if (this.#started) throw new TypeError(`declare the step ${name} before the app is started or used, and pass it what it uses`);
    if (this.#steps.has(name)) throw new TypeError(`this app has a step named ${name} already`);
    this.#steps.add(name);
    return defineStep(name, input, fn, options);
  }

  /**
   * Connects, declares the app's functions to the cluster, and offers to run them. It rejects with a
   * SluiceError if the cluster refuses, as when a live worker has declared one of them differently.
   */
  async start(): Promise<void> {
    this.#stopped = false;
    await this.client();
  }

  /** Resolves with the app's worker. The first use starts the app. */
  async client(): Promise<Client> {
    if (this.#stopped) throw new ClosedError();
    this.#started ??= detached(() => this.#connect()).catch((error) => {
      this.#started = this.#host = undefined;
      throw error;
    });
    const client = await this.#started;
    this.checkRegistered();
    return client;
  }

  async #connect(): Promise<Client> {
    const { gateways, token = process.env.SLUICE_TOKEN, signal = AbortSignal.timeout(connectMs), slots = 16 } = this.#config;
    const addresses = gateways ?? (process.env.SLUICE_GATEWAY || "127.0.0.1:7420").split(",").map((address) => address.trim());
    const tls = this.#config.tls ?? (process.env.SLUICE_CA ? { ca: readFileSync(process.env.SLUICE_CA, "utf8") } : undefined);
    const config = this.#testGateway ? { name: this.#config.name, gateways: [this.#testGateway] } : { ...this.#config, gateways: addresses, tls, token };
    const client = await connect({ ...config, logger: this.#config.logger, signal });
    this.#host = new Host(client.parts.link, client.parts.tools, slots, this.logger);
    try {
      if (this.#declarations.length > 0) await this.#host.register(this.#declarations, this.#handlers, signal);
      if (this.#offers.length > 0 && this.#config.workflowSlots !== 0) {
        this.#server = new Server(client.parts.link, client.parts.tools, this.#config.workflowSlots);
        await this.#server.offer(this.#offers, signal);
      }
    } catch (error) {
      client.close();
      throw error;
    }
    return client;
  }

  /** Stops taking work, waits up to graceMs for running workflows and as long again for functions, and disconnects, which lets Node exit. */
  async stop(graceMs = 30_000): Promise<void> {
    const client = await this.#started?.catch(() => undefined);
    await this.#server?.stop(graceMs);
    await this.#host?.drain(Math.min(lingerMs, graceMs), quietMs, graceMs);
    [this.#started, this.#host, this.#stopped] = [undefined, undefined, true];
    client?.close();
  }

  /** Runs fn as one workflow, in this process: all that is given its tx commits together. It is Client.run, but makes up an id if there is none. */
  async run<T>(fn: (tx: Tx) => T | Promise<T>, workflow: Partial<Workflow> = {}): Promise<Result<T>> {
    refuseInsideAWorkflow("app.run", "pass that workflow's tx on instead");
    return (await this.client()).run({ ...workflow, id: workflow.id ?? randomUUID(), anonymous: workflow.id === undefined }, fn);
  }

  /** @internal Has the app connect to a test's cluster, or to its own again. */
  redirect(gateway: string | undefined): void {
    if (this.#started) throw new TypeError("the app is connected to another cluster: stop it first");
    this.#testGateway = gateway;
  }

  /** @internal Throws if the cluster has refused the app's contracts. */
  checkRegistered(): void {
    if (this.#host?.refusal) throw this.#host.refusal;
  }

  /** @internal Adds a declaration, and the handler of the invocations of name. */
  declare(declaration: Declaration, name?: string, handler?: Handler): void {
    if (this.#started) throw new TypeError("declare everything before the app is started or used");
    if (name && this.#handlers.has(name)) throw new TypeError(`this app has a function named ${name} already: give one of them another name or a version`);
    this.#declarations.push(declaration);
    if (name && handler) this.#handlers.set(name, handler);
  }
}
