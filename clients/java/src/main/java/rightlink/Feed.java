package rightlink;

/** Says which changes to read. By itself it gives every record, and then ends. Each method returns a new feed. */
public final class Feed {
  private final Selection selection;
  private final byte[] cursor;
  private final boolean follows;
  private final boolean isFromNow;

  private Feed(Selection selection, byte[] cursor, boolean follows, boolean isFromNow) {
    this.selection = selection;
    this.cursor = cursor;
    this.follows = follows;
    this.isFromNow = isFromNow;
  }

  public static Feed of(KeyRange keys) {
    return new Feed(Selection.all().keys(keys), new byte[0], false, false);
  }

  public static Feed ofDepots(long... depots) {
    return new Feed(Selection.all().depots(depots), new byte[0], false, false);
  }

  /** Gives only what has changed since an earlier update for the same keys. An empty cursor is none. */
  public Feed after(byte[] cursor) {
    return new Feed(selection, cursor.clone(), follows, isFromNow);
  }

  /** Gives only later changes if there is no cursor. */
  public Feed fromNow() {
    return new Feed(selection, cursor, follows, true);
  }

  /** Goes on until the results are closed. Some updates are then empty. */
  public Feed following() {
    return new Feed(selection, cursor, true, isFromNow);
  }

  Message writeTo(Message request) {
    return selection.writeKeysTo(request).bytes(cursor).flag(follows).flag(isFromNow);
  }
}
