package rightlink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/** What is left to read of a reply. A field of bytes, text or a key that is absent is null. */
final class Fields {
  private final ByteBuffer rest;

  Fields(ByteBuffer frame) {
    rest = frame.order(ByteOrder.LITTLE_ENDIAN);
  }

  Fields copy() {
    return new Fields(rest.duplicate());
  }

  boolean isEmpty() {
    return !rest.hasRemaining();
  }

  long number() {
    return rest.getLong();
  }

  OptionalLong optionalNumber() {
    long number = number();
    return number == Message.ABSENT ? OptionalLong.empty() : OptionalLong.of(number);
  }

  Optional<Instant> time() {
    long micros = number();
    return micros == Message.ABSENT ? Optional.empty() : Optional.of(Key.timeOf(micros));
  }

  byte[] bytes() {
    int length = rest.getInt();
    return length == Message.ABSENT ? null : take(length);
  }

  String text() {
    byte[] bytes = bytes();
    return bytes == null ? null : new String(bytes, UTF_8);
  }

  Key key() {
    byte[] bytes = bytes();
    return bytes == null ? null : new Key(bytes);
  }

  KeyRange range() {
    return new KeyRange(key(), Optional.ofNullable(key()));
  }

  Entry entry(Key key) {
    return new Entry(key, bytes(), number());
  }

  List<Row> rows() {
    int end = rest.getInt() + rest.position();
    var rows = new ArrayList<Row>();
    while (rest.position() < end) {
      int keyBytes = rest.getChar();
      int valueBytes = rest.getInt();
      rows.add(new Row(new Key(take(keyBytes)), take(valueBytes)));
    }
    return rows;
  }

  <T> List<T> list(Function<Fields, T> read) {
    var items = new ArrayList<T>();
    for (long left = number(); left > 0; left--) {
      items.add(read.apply(this));
    }
    return items;
  }

  private byte[] take(int length) {
    byte[] bytes = new byte[length];
    rest.get(bytes);
    return bytes;
  }
}
