package rightlink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** A request that is being written. crates/sidecar/src/frame.rs describes the encoding. */
final class Message {
  static final int ABSENT = -1;
  private static final int MAX_BYTES = 1 << 30;

  private ByteBuffer frame = allocate(256).position(Integer.BYTES + Long.BYTES);
  private int deadlineAt;

  Message(String name) {
    text(name);
  }

  Message leaveRoomForDeadline() {
    deadlineAt = frame.position();
    return number(0);
  }

  void setDeadline(Instant deadline) {
    frame.putLong(deadlineAt, Key.microsOf(deadline));
  }

  void writeTo(ByteArrayOutputStream output, long id) {
    frame.putInt(0, frame.position() - Integer.BYTES).putLong(Integer.BYTES, id);
    output.write(frame.array(), frame.arrayOffset(), frame.position());
  }

  Message number(long number) {
    withRoomFor(Long.BYTES).putLong(number);
    return this;
  }

  Message flag(boolean isSet) {
    return number(isSet ? 1 : 0);
  }

  Message duration(Duration span) {
    if (span.isNegative()) {
      throw new IllegalArgumentException("the duration " + span + " is negative");
    }
    return number(Math.max(TimeUnit.MICROSECONDS.convert(span), span.isZero() ? 0 : 1));
  }

  Message optionalTime(Instant time) {
    return number(time == null ? ABSENT : Key.microsOf(time));
  }

  Message bytes(byte[] bytes) {
    withRoomFor((long) Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
    return this;
  }

  Message optionalBytes(byte[] bytes) {
    if (bytes != null) {
      return bytes(bytes);
    }
    withRoomFor(Integer.BYTES).putInt(ABSENT);
    return this;
  }

  Message text(String text) {
    return bytes(text.getBytes(UTF_8));
  }

  Message optionalText(String text) {
    return text == null ? optionalBytes(null) : text(text);
  }

  Message key(Key key) {
    return bytes(key.bytes);
  }

  Message keys(Iterable<Key> keys) {
    keys.forEach(this::key);
    return this;
  }

  Message range(KeyRange keys) {
    return key(keys.start()).optionalBytes(keys.end().map(end -> end.bytes).orElse(null));
  }

  Message condition(Condition condition) {
    return condition == null ? flag(false).flag(false).number(0) : flag(true).flag(condition.isAbsent).number(condition.revision);
  }

  private ByteBuffer withRoomFor(long bytes) {
    if (frame.remaining() < bytes) {
      long needed = frame.position() + bytes;
      if (needed > MAX_BYTES) {
        throw new IllegalArgumentException("the call has over 1 GiB, so give less at once");
      }
      frame = allocate((int) Math.min(2 * needed, MAX_BYTES)).put(frame.flip());
    }
    return frame;
  }

  private static ByteBuffer allocate(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
