package rightlink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes the calls that it reads, and prints how each has ended. tests/clients/test_cases.py describes the lines. */
public final class Driver {
  private Driver() {}

  public static void main(String[] arguments) throws IOException {
    Options options = Options.defaults().withTimeout(Duration.ofSeconds(Long.parseLong(arguments[1])));
    String tls = System.getenv("RIGHTLINK_TLS");
    String table = System.getenv().getOrDefault("RIGHTLINK_TABLE", "default");
    Client client = Client.connect(arguments[0], tls == null ? options : options.withTls(Path.of(tls))).table(table);
    var lines = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      String[] words = line.split(" ", 3);
      try {
        Stream<byte[]> found = call(client, words[0], HexFormat.of().parseHex(words[1]), words[2].getBytes(UTF_8));
        System.out.println("done " + found.map(value -> new String(value, UTF_8)).collect(Collectors.joining(" ")));
      } catch (RightlinkException failure) {
        System.out.println(endingOf(failure) + " " + failure.getMessage());
      }
    }
  }

  private static Stream<byte[]> call(Client client, String name, byte[] bytes, byte[] value) {
    Key key = Key.of(bytes);
    KeyRange only = KeyRange.between(key, Key.of(Arrays.copyOf(bytes, bytes.length + 1)));
    switch (name) {
      case "get" -> {
        return client.get(key).stream();
      }
      case "scan" -> {
        return client.scan(only).stream().map(Row::value);
      }
      case "consistent_export" -> {
        return client.export(Selection.all().keys(only).consistent()).stream().map(Row::value);
      }
      case "put" -> client.put(key, value);
      case "put_if_absent" -> client.putIf(key, value, Condition.absent());
      case "delete" -> client.delete(key);
      case "put_many" -> client.putMany(Map.of(key, value));
      case "atomic" -> {
        Key left = Key.of(ByteBuffer.allocate(bytes.length + 5).put(bytes).put("-left".getBytes(UTF_8)).array());
        client.atomic(List.of(Step.put(key, value), Step.check(left, Condition.absent())));
      }
      default -> throw new IllegalArgumentException(name + " is no call");
    }
    return Stream.empty();
  }

  private static String endingOf(RightlinkException failure) {
    if (failure instanceof IncompleteException incomplete) {
      return endingOf(incomplete.failures().values().iterator().next());
    }
    if (!(failure instanceof RefusedException refusal)) {
      return "unknown";
    }
    return switch (refusal.reason()) {
      case UNAVAILABLE -> "refused";
      case INVALID -> "invalid";
      case EXPIRED -> "expired";
      case NO_SUCH_TABLE -> "no-table";
      case DENIED -> "denied";
      case CONDITION_FAILED -> "condition";
      case ROLLED_BACK -> "rolled-back";
      default -> "other";
    };
  }
}
