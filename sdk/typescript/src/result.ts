/** A committed workflow. */
export interface Result<T> {
  value: T;
  /** Its place in the serial order. */
  epoch: bigint;
  /** The id of the attempt that committed. */
  attempt: number;
  /** That attempt belongs to some other call of run, so value has passed through JSON. */
  repeat: boolean;
  branch: number;
  attempts: number;
  repairs: number;
}
