package rightlink;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** Some of many writes failed, each in its own way. The others were made. */
public final class IncompleteException extends RightlinkException {
  private static final long serialVersionUID = 1;

  private final LinkedHashMap<Key, RightlinkException> failures;

  IncompleteException(Map<Key, RightlinkException> failures) {
    super(failures.size() + " of the writes failed, and the others were made. The first was " + failures.entrySet().iterator().next(), null);
    this.failures = new LinkedHashMap<>(failures);
  }

  /** Returns a {@link RefusedException} or an {@link OutcomeUnknownException} for each, in the order of the keys. */
  public Map<Key, RightlinkException> failures() {
    return Collections.unmodifiableMap(failures);
  }
}
