package rightlink;

/** The write may have been made, or may yet be. It cannot replace one that this client begins later. A read never ends so. */
public final class OutcomeUnknownException extends RightlinkException {
  private static final long serialVersionUID = 1;

  OutcomeUnknownException(String message, Throwable cause) {
    super(message, cause);
  }
}
