package rightlink;

import java.time.Instant;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The records that meet all the conditions that are given. Begin with {@link #all}. Each method returns a new selection. */
public final class Selection {
  private KeyRange keys = KeyRange.all();
  private String depots;
  private Instant since;
  private Instant until;
  private Filter filter = Filter.NONE;
  private boolean isConsistent;

  private Selection() {}

  public static Selection all() {
    return new Selection();
  }

  public Selection keys(KeyRange keys) {
    Selection copy = copy();
    copy.keys = keys;
    return copy;
  }

  /** Selects these depots, and so nothing if there are none. */
  public Selection depots(long... depots) {
    Selection copy = copy();
    copy.depots = LongStream.of(depots).mapToObj(Long::toString).collect(Collectors.joining(","));
    return copy;
  }

  /** Selects this time and later ones, at each depot. */
  public Selection since(Instant time) {
    Selection copy = copy();
    copy.since = Objects.requireNonNull(time);
    return copy;
  }

  /** Selects the times before this one, at each depot. */
  public Selection until(Instant time) {
    Selection copy = copy();
    copy.until = Objects.requireNonNull(time);
    return copy;
  }

  public Selection filter(Filter filter) {
    Selection copy = copy();
    copy.filter = filter;
    return copy;
  }

  /** Has all records read as of one moment, at a snapshot of the call's own. */
  public Selection consistent() {
    Selection copy = copy();
    copy.isConsistent = true;
    return copy;
  }

  Message writeTo(Message request) {
    return filter.writeTo(writeKeysTo(request)).flag(isConsistent);
  }

  Message writeKeysTo(Message request) {
    return request.range(keys).optionalText(depots).optionalTime(since).optionalTime(until);
  }

  private Selection copy() {
    var copy = new Selection();
    copy.keys = keys;
    copy.depots = depots;
    copy.since = since;
    copy.until = until;
    copy.filter = filter;
    copy.isConsistent = isConsistent;
    return copy;
  }
}
