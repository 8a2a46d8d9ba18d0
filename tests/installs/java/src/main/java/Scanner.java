import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import rightlink.Client;
import rightlink.Key;
import rightlink.KeyRange;
import rightlink.Options;
import rightlink.Row;

/** Stores a scan for each parcel id on its standard input, and then lists the depot, as clients/go/examples/scanner does. */
public class Scanner {
  public static void main(String[] arguments) {
    Options options = Options.defaults().withTimeout(Duration.ofMinutes(1));
    String tls = System.getenv("RIGHTLINK_TLS");
    long depot = Long.parseLong(arguments[1]);
    try (Client client = Client.connect(arguments[0], tls == null ? options : options.withTls(Path.of(tls)))) {
      new java.util.Scanner(System.in, UTF_8).forEachRemaining(parcel -> {
        client.put(Key.of(depot, Instant.now(), parcel), "scanned".getBytes(UTF_8));
        System.out.println("stored " + parcel);
      });
      for (Row row : client.scan(KeyRange.depot(depot))) {
        System.out.println(row.key().time() + " " + row.key().parcel() + " " + new String(row.value(), UTF_8));
      }
    }
  }
}
