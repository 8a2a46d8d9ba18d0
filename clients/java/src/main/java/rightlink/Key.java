package rightlink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Serializable;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;

/** A key is any bytes. That of a parcel scan is a depot, a time and a parcel, so such keys sort as those fields do. */
public final class Key implements Comparable<Key>, Serializable {
  private static final long serialVersionUID = 1;
  private static final int PREFIX_BYTES = Integer.BYTES + Long.BYTES;
  private static final long MILLION = 1_000_000;
  static final long LAST_DEPOT = 0xffff_ffffL;

  final byte[] bytes;

  Key(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Returns the key of a scan, whose time counts in microseconds from 1970 on. */
  public static Key of(long depot, Instant time, String parcel) {
    if (time.isBefore(Instant.EPOCH) || parcel.isEmpty()) {
      throw new IllegalArgumentException("a scan needs a parcel and a time from 1970 on, not \"" + parcel + "\" and " + time);
    }
    byte[] id = parcel.getBytes(UTF_8);
    return new Key(withDepot(depot, PREFIX_BYTES + id.length).putLong(microsOf(time)).put(id).array());
  }

  public static Key of(byte[] bytes) {
    return new Key(bytes.clone());
  }

  /** Returns the key that is this text in UTF-8. */
  public static Key ofText(String text) {
    return new Key(text.getBytes(UTF_8));
  }

  /** Returns the bound that lies just before the depot's keys. */
  public static Key bound(long depot) {
    return new Key(withDepot(depot, Integer.BYTES).array());
  }

  /** Returns the bound that lies just before the depot's scans of this time and later. */
  public static Key bound(long depot, Instant time) {
    return new Key(withDepot(depot, PREFIX_BYTES).putLong(microsOf(time)).array());
  }

  public byte[] toBytes() {
    return bytes.clone();
  }

  /** Returns whether it has a depot, a time and a parcel. A short key has none, and nor has text. */
  public boolean isScan() {
    return bytes.length > PREFIX_BYTES && !isText();
  }

  public long depot() {
    return Integer.toUnsignedLong(fields().getInt());
  }

  public Instant time() {
    return timeOf(fields().getLong(Integer.BYTES));
  }

  public String parcel() {
    return UTF_8.decode(fields().position(PREFIX_BYTES)).toString();
  }

  @Override
  public int compareTo(Key other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  /** Shows the key to a person, as DEPOT/TIME/PARCEL, or as text with escapes. */
  @Override
  public String toString() {
    if (isScan()) {
      return depot() + "/" + time() + "/" + parcel();
    }
    var text = new StringBuilder();
    for (byte each : bytes) {
      text.append(each >= ' ' && each <= '~' && each != '\\' ? Character.toString(each) : "\\x" + HexFormat.of().toHexDigits(each));
    }
    return text.toString();
  }

  /** Takes a time before 1970 for the beginning of that year, and one beyond 63 bits for the last that fits. */
  static long microsOf(Instant time) {
    long seconds = time.getEpochSecond();
    return seconds < 0 ? 0 : seconds >= Long.MAX_VALUE / MILLION ? Long.MAX_VALUE : seconds * MILLION + time.getNano() / 1000;
  }

  static Instant timeOf(long micros) {
    return Instant.ofEpochSecond(Long.divideUnsigned(micros, MILLION), Long.remainderUnsigned(micros, MILLION) * 1000);
  }

  private static ByteBuffer withDepot(long depot, int keyBytes) {
    if (depot < 0 || depot > LAST_DEPOT) {
      throw new IllegalArgumentException(depot + " is not a depot: give a number from 0 to " + LAST_DEPOT);
    }
    return ByteBuffer.allocate(keyBytes).putInt((int) depot);
  }

  private ByteBuffer fields() {
    if (!isScan()) {
      throw new IllegalStateException(this + " is not a parcel scan's key");
    }
    return ByteBuffer.wrap(bytes);
  }

  /** Returns whether the depot and the time are UTF-8, with no control character in the first five bytes. */
  private boolean isText() {
    for (int place = 0; place <= Integer.BYTES; place++) {
      if (Byte.toUnsignedInt(bytes[place]) < ' ') {
        return false;
      }
    }
    return !UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, 0, PREFIX_BYTES), CharBuffer.allocate(PREFIX_BYTES), false).isError();
  }
}
