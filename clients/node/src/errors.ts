/** Something that the cluster refused, or could not be asked. */
export class WeftError extends Error {
  override name = "WeftError";

  /**
   * @param code the `error` of the HTTP API, or `unreachable`, `untrusted` or `closed`
   * @param certain whether it is certain that nothing was stored
   */
  constructor(
    readonly code: string,
    message: string,
    public certain = true,
    readonly details: { position?: number; from?: string; certain?: boolean } = {},
  ) {
    super(message);
  }
}

export interface ErrorLine {
  error: string;
  message: string;
  position?: number;
  from?: string;
}

export function errorOf({ error, message, ...details }: ErrorLine): WeftError {
  return new WeftError(error, message, error !== "internal" && error !== "unknown_outcome", details);
}

export function isPassing(error: WeftError): boolean {
  return ["unreachable", "untrusted", "unavailable", "throttled", "timeout", "unknown_outcome"].includes(error.code);
}

/** Throws anything else again. */
export function asWeftError(thrown: unknown): WeftError {
  if (thrown instanceof WeftError) return thrown;
  throw thrown;
}
