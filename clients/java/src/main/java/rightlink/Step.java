package rightlink;

import java.util.Objects;

/** What an atomic write does to one key. */
public final class Step {
  private final String action;
  private final Key key;
  private final byte[] value;
  private final Condition condition;

  private Step(String action, Key key, byte[] value, Condition condition) {
    this.action = action;
    this.key = key;
    this.value = value;
    this.condition = condition;
  }

  public static Step put(Key key, byte[] value) {
    return new Step("put", key, value.clone(), null);
  }

  public static Step delete(Key key) {
    return new Step("delete", key, new byte[0], null);
  }

  /** Returns a step that changes nothing, and only requires the condition. */
  public static Step check(Key key, Condition condition) {
    return new Step("check", key, new byte[0], null).onlyIf(condition);
  }

  /** Returns the step with this condition. */
  public Step onlyIf(Condition condition) {
    return new Step(action, key, value, Objects.requireNonNull(condition));
  }

  void writeTo(Message request) {
    request.text(action).key(key).bytes(value).condition(condition);
  }
}
