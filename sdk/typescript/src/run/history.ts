// A run's model steps, as the cluster's history shows them.

// The bounds of CommitRequest.steps.
const [maxSteps, maxName] = [4096, 200];
const [maxValueBytes, maxTotalBytes] = [16 << 10, 256 << 10];
const maxSearchedBytes = 1 << 20; // for the other values. The history hides their secrets where the run quotes them
const leftOut = '"(too large)"';

export interface NotedStep {
  name: string;
  inputJson: string;
  resultJson: string;
  tookMs?: number; // not set if the result was reused
  afterCalls: number;
}

export function describeSteps(steps: NotedStep[]) {
  let [room, spare] = [maxTotalBytes, maxSearchedBytes];
  const fit = (text: string) => {
    const size = Buffer.byteLength(text);
    if (size <= Math.min(room, maxValueBytes)) room -= size;
    else if (size <= spare) spare -= size;
    else return leftOut;
    return text;
  };
  return steps.slice(0, maxSteps).map(({ name, inputJson, resultJson, tookMs, afterCalls }, i) => ({
    name: name.slice(0, maxName),
    inputJson: fit(inputJson),
    resultJson: i === maxSteps - 1 && steps.length > maxSteps ? leftOut : fit(resultJson),
    tookMs: Math.min(Math.round(tookMs ?? 0), 2 ** 31 - 1),
    reused: tookMs === undefined,
    afterCalls,
  }));
}
