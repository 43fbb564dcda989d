/** Why something was refused. */
export type ErrorCode =
  | "malformed" // not in the specified shape
  | "invalid" // well formed, and false
  | "unknown" // it cannot be judged without more of the lineage, which proves no lie
  | "conflict" // the members' keys have certified two lineages, or two versions of a block, so nothing more can be trusted
  | "wrong-chain" // of a chain other than the trusted one
  | "unproven" // a draw with no fault, which is not shown to be the one that was published
  | "taken" // another plan was registered first for the same draw ID, or sold for the same order
  | "void" // no plan was registered for the draw ID in time
  | "withheld" // a ticket's organiser has not registered it, and no longer can
  | "too-late" // somebody may know the round that a ticket, a commitment or a lock counts on
  | "two-commitments" // a game server has signed two for one match
  | "not-yet" // not published yet
  | "overdue" // due, and at no server; none can tell whether the beacon is late or it is cut off
  | "stale" // verified, but not current
  | "unconfirmed" // verified, but a call waits, since this server and too many others have not confirmed it
  | "unavailable" // no answer
  | "no-such-round"; // a number that no round will ever have

/** One server's failure. */
export interface ServerFailure {
  url: string;
  error: TallyglassError;
}

/** Every refusal by this package. Misuse is a TypeError, and an aborted call throws its signal's reason. */
export class TallyglassError extends Error {
  override name = "TallyglassError";
  /** The HTTP status, if a server answered that it was unavailable. */
  status?: number;
  /** @internal The newest round of a server that will not call it the latest, by its own word. */
  held?: number;
  /** @internal The answer was longer than its limit. */
  isTooLong?: boolean;

  constructor(
    readonly code: ErrorCode,
    message: string,
    /** What each server did, if servers were asked. */
    readonly failures: readonly ServerFailure[] = [],
  ) {
    super(message);
  }

  /** Whether this error, or any server's part in it, has the code. */
  is(code: ErrorCode): boolean {
    return this.code === code || this.failures.some((failure) => failure.error.is(code));
  }
}

export const malformed = (why: string) => new TallyglassError("malformed", why);
export const invalid = (why: string) => new TallyglassError("invalid", why);
export const unknown = (why: string) => new TallyglassError("unknown", why);

export const hasCode = (error: unknown, code: ErrorCode) => error instanceof TallyglassError && error.code === code;

/** Whether a server has said that it lacks a round, which may be the beacon's fault. */
export const isLack = (error: TallyglassError) => error.is("not-yet") || error.is("overdue");

/** Refuses as invalid unless the condition holds. */
export function check(condition: unknown, otherwise: string): asserts condition {
  if (!condition) throw invalid(otherwise);
}

/** Runs a check, and says in its refusal what was being checked. */
export function within<T>(what: string, run: () => T): T {
  try {
    return run();
  } catch (error) {
    if (error instanceof TallyglassError) error.message = `${what}: ${error.message}`;
    throw error;
  }
}
