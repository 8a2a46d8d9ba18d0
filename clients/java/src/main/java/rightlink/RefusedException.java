package rightlink;

import java.util.Optional;

/** Nothing was changed, and nothing will be. */
public final class RefusedException extends RightlinkException {
  private static final long serialVersionUID = 1;

  /** Why a call was refused. Trying again can help only with the first. */
  public enum Reason {
    /** The keys are down or out of reach, or the cluster is overloaded or full. */
    UNAVAILABLE("Refused"),
    /** The request is at fault. */
    INVALID("Invalid"),
    /** The time in a put's key is older than the retention. */
    EXPIRED("Expired"),
    /** A feed's cursor is of another cluster, or from before a loss. Discard the copy and begin again. */
    STALE_CURSOR("StaleCursor"),
    /** There is no table of that name, or it has been dropped. */
    NO_SUCH_TABLE("NoSuchTable"),
    /** The snapshot has run out or been released, or its history was dropped. */
    SNAPSHOT_TOO_OLD("SnapshotTooOld"),
    /** The keys were down when the snapshot was opened, or lie outside its range. */
    SNAPSHOT_GAP("SnapshotGap"),
    /** The client's certificate does not allow the call. */
    DENIED("Denied"),
    /** A key did not meet its {@link Condition}. */
    CONDITION_FAILED("ConditionFailed"),
    /** The key's group lacks changes that it had confirmed to this client. */
    ROLLED_BACK("RolledBack");

    final String kind;

    Reason(String kind) {
      this.kind = kind;
    }
  }

  private final Reason reason;
  private final Key key;

  RefusedException(Reason reason, String message, Key key, Throwable cause) {
    super(message, cause);
    this.reason = reason;
    this.key = key;
  }

  public Reason reason() {
    return reason;
  }

  /** Returns the key whose condition failed, or whose write is among those of an {@link IncompleteException}. */
  public Optional<Key> key() {
    return Optional.ofNullable(key);
  }
}
