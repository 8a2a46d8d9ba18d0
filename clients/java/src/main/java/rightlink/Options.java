package rightlink;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * A client's settings. Begin with {@link #defaults}.
 *
 * @param timeout for each key, or each page of a scan, retries included. It is at most eight minutes
 * @param tls a directory from {@code rightlink cert issue}. Each new connection uses its files as they are by then
 * @param program the {@code rightlink} program
 */
public record Options(Duration timeout, Optional<Path> tls, Path program) {
  public Options {
    if (timeout.isNegative() || timeout.isZero() || timeout.compareTo(Duration.ofMinutes(8)) > 0) {
      throw new IllegalArgumentException("the timeout must be above zero and at most eight minutes, not " + timeout);
    }
  }

  /** Returns a timeout of ten seconds, no TLS, and the program on the PATH. */
  public static Options defaults() {
    return new Options(Duration.ofSeconds(10), Optional.empty(), Path.of("rightlink"));
  }

  public Options withTimeout(Duration timeout) {
    return new Options(timeout, tls, program);
  }

  public Options withTls(Path directory) {
    return new Options(timeout, Optional.of(directory), program);
  }

  public Options withProgram(Path program) {
    return new Options(timeout, tls, program);
  }
}
