package rightlink;

import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The number of records of one depot, or of one hour there.
 *
 * @param depot it is absent for the keys that are no parcel scan's
 * @param hour when the hour begins, by the times in the keys
 */
public record Count(OptionalLong depot, Optional<Instant> hour, long records) {}
