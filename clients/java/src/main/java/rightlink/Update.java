package rightlink;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Some changes. Empty the {@link #replaced} ranges in your copy, store the {@link #entries}, and then keep the {@link #cursor}. */
public final class Update {
  private final List<KeyRange> replaced;
  private final List<Key> deleted;
  private final List<Entry> entries;
  private final byte[] cursor;
  private final Map<KeyRange, String> heldBack = new LinkedHashMap<>();
  private final Optional<Instant> completeTo;

  Update(Fields page) {
    replaced = page.list(Fields::range);
    deleted = page.list(Fields::key);
    entries = page.list(entry -> entry.entry(entry.key()));
    cursor = page.bytes();
    for (long left = page.number(); left > 0; left--) {
      heldBack.put(page.range(), page.text());
    }
    completeTo = page.time();
  }

  public List<KeyRange> replaced() {
    return replaced;
  }

  /** Returns the keys that were deleted one by one. Each is also among {@link #replaced}, as a range of its own. */
  public List<Key> deleted() {
    return deleted;
  }

  public List<Entry> entries() {
    return entries;
  }

  public byte[] cursor() {
    return cursor;
  }

  /** Returns the keys that could not be read, with the reason. A feed that does not follow has them all in its last update. */
  public Map<KeyRange, String> heldBack() {
    return heldBack;
  }

  /** Returns a time by this computer's clock. The updates up to this one have every change that was acknowledged before it. */
  public Optional<Instant> completeTo() {
    return completeTo;
  }
}
