package rightlink;

import java.util.List;
import java.util.Objects;

/**
 * Names the records as they were at one moment.
 *
 * @param id what {@code rightlink scan --snapshot} takes
 * @param revision it has the writes with at most this revision
 * @param gaps these keys were down when it was opened, and can never be read at it
 */
public record Snapshot(String id, long revision, KeyRange keys, List<KeyRange> gaps) {
  public Snapshot {
    Objects.requireNonNull(id);
  }

  /** Names one that another program has opened. */
  public static Snapshot withId(String id) {
    return new Snapshot(id, 0, KeyRange.all(), List.of());
  }
}
