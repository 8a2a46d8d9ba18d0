package rightlink;

/** What a write requires of its key. The test and the write are one step, however often the call is retried inside. */
public final class Condition {
  final boolean isAbsent;
  final long revision;

  private Condition(boolean isAbsent, long revision) {
    this.isAbsent = isAbsent;
    this.revision = revision;
  }

  /** Requires that the key has no record. */
  public static Condition absent() {
    return new Condition(true, 0);
  }

  /** Requires that the key's record has this revision. */
  public static Condition revision(long revision) {
    return new Condition(false, revision);
  }
}
