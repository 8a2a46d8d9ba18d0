package rightlink;

/** Any failure of a call. Its class says whether anything was changed. */
public abstract sealed class RightlinkException extends RuntimeException
    permits RefusedException, OutcomeUnknownException, IncompleteException {
  private static final long serialVersionUID = 1;

  RightlinkException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Returns the failure that the sidecar has described. A kind that this library does not know promises nothing. */
  static RightlinkException of(String kind, String message, Key key) {
    for (var reason : RefusedException.Reason.values()) {
      if (reason.kind.equals(kind)) {
        return new RefusedException(reason, message, key, null);
      }
    }
    return new OutcomeUnknownException(message, null);
  }

  /** Returns the failure of a call whose answer will never be known. */
  static RightlinkException lost(boolean mayHaveWritten, String why, Throwable cause) {
    return mayHaveWritten
        ? new OutcomeUnknownException("outcome unknown: " + why + ". The change may have been made, or may yet be.", cause)
        : new RefusedException(RefusedException.Reason.UNAVAILABLE, "refused: " + why + ". Nothing was changed.", null, cause);
  }
}
