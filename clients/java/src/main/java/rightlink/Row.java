package rightlink;

/** A key and its value. */
public sealed class Row permits Entry {
  private final Key key;
  private final byte[] value;

  Row(Key key, byte[] value) {
    this.key = key;
    this.value = value;
  }

  public Key key() {
    return key;
  }

  public byte[] value() {
    return value;
  }
}
