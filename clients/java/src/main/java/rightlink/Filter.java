package rightlink;

/**
 * Has the machines send only some records, or only their keys.
 *
 * @param tests such as {@code parcel ^= 1Z and .belt >= 4}. Put text that you have not written yourself into it as a string of JSON
 * @param wantsOnlyKeys every value is then empty
 */
public record Filter(String tests, boolean wantsOnlyKeys) {
  /** It lets every record through. */
  public static final Filter NONE = of("");

  public static Filter of(String tests) {
    return new Filter(tests, false);
  }

  public Filter keysOnly() {
    return new Filter(tests, true);
  }

  Message writeTo(Message request) {
    return request.text(tests).flag(wantsOnlyKeys);
  }
}
