package rightlink;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A parcel's scans at all depots.
 *
 * @param scans the oldest is first
 * @param gap why some may be missing. Without one, none is that was acknowledged before the call, or before its staleness
 * @param completeUntil with a gap, the time before which all that was written is there
 * @param staleness if the call allowed any, no scan is missing that was acknowledged longer than this before it
 */
public record Whereabouts(List<Row> scans, Optional<String> gap, Optional<Instant> completeUntil, Optional<Duration> staleness) {
  static Whereabouts read(Fields found) {
    return new Whereabouts(
        found.rows(), Optional.ofNullable(found.text()), found.time(), found.optionalNumber().stream().mapToObj(Duration::ofMillis).findAny());
  }
}
