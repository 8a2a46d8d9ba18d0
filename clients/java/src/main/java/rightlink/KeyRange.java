package rightlink;

import java.util.Optional;

/** The keys from {@code start} up to but not including {@code end}, or else to the end of the table. */
public record KeyRange(Key start, Optional<Key> end) {
  public static KeyRange all() {
    return from(Key.ofText(""));
  }

  public static KeyRange from(Key start) {
    return new KeyRange(start, Optional.empty());
  }

  public static KeyRange between(Key start, Key end) {
    return new KeyRange(start, Optional.of(end));
  }

  public static KeyRange depot(long depot) {
    return between(Key.bound(depot), depot == Key.LAST_DEPOT ? Key.of(new byte[] {-1, -1, -1, -1, -1, -1, -1, -1}) : Key.bound(depot + 1));
  }

  public boolean contains(Key key) {
    return start.compareTo(key) <= 0 && end.map(bound -> key.compareTo(bound) < 0).orElse(true);
  }
}
