package rightlink;

/** A row with the revision of the write that stored it. Each later write of the key has a greater one. */
public final class Entry extends Row {
  private final long revision;

  Entry(Key key, byte[] value, long revision) {
    super(key, value);
    this.revision = revision;
  }

  public long revision() {
    return revision;
  }
}
