// Records a snapshot's reads as a step, together with the resources that it has covered.
//
// A closure has no name and no input, so only its place finds the record, and a later run may put Bob's snapshot in the place of Ada's.
// So no result is reused. The function runs again, and is given the recorded answers.
import { AbortedError, UnknownOutcomeError } from "../errors.js";
import { snapshotStep as name } from "../link/assignment.js";
import { Replay } from "../run/replay.js";
import { Run } from "../run/run.js";
import type { Tx } from "../run/tx.js";
import { decodeReturned } from "../values/json.js";
import { encodeResult } from "../values/values.js";
import { Place, type Trail } from "./steps.js";

type Body = (tx: Tx) => unknown;
type Enter = (run: Run, fn: Body) => Promise<unknown>;

interface Taken {
  covered: string[];
  value: unknown;
}

async function takeAnew(run: Run, place: Place, fn: Body): Promise<Taken> {
  const { owner } = run;
  const [value, covered, reads] = await owner.job.snapshot!(owner.info.id, owner.life.signal, fn);
  place.store(JSON.stringify([covered, reads]));
  return { covered, value };
}

/** Resolves with nothing if the function fails, or makes a read that is not recorded. */
async function replay({ owner }: Run, { found }: Place, fn: Body, enter: Enter): Promise<Taken | undefined> {
  if (found === undefined) return undefined;
  const [covered, reads] = JSON.parse(found);
  const run = new Run(new Replay(owner, reads));
  try {
    const value = await enter(run, fn);
    await run.seal();
    return run.owner.life.over ? undefined : { covered, value };
  } catch {
    return undefined; // a new snapshot will throw too, if the error is the function's own
  } finally {
    run.owner.life.cancel(null);
  }
}

/** A closure may use any earlier answer, so the step is not pure. enter runs a function as a workflow's. */
export async function takeSnapshot(run: Run, trail: Trail, fn: Body, enter: Enter): Promise<unknown> {
  const { owner } = run;
  run.leaveFence(); // also for a replay, whose tx knows of no fence
  try {
    const place = new Place(run, trail, { name, inputJson: '"reads"', pure: false });
    const { covered, value } = await place.work(async () => (await replay(run, place, fn, enter)) ?? takeAnew(run, place, fn));
    const json = encodeResult(value, "the result of a snapshot");
    place.leave(json, { covered, value });
    owner.covered = [...new Set([...owner.covered, ...covered])];
    return decodeReturned(json);
  } catch (error) {
    trail.hear("a failed snapshot", null); // or the next one would take its place
    // The error may quote a secret, so the history must know of the snapshot.
    run.notedSteps.push({ name, inputJson: "", resultJson: "", tookMs: 0, afterCalls: run.calls.length });
    throw error instanceof UnknownOutcomeError ? new AbortedError(owner.job.id, error.cause) : error; // the caller's own outcome is in no doubt
  }
}
