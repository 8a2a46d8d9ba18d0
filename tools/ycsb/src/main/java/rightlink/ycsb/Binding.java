package rightlink.ycsb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.Vector;
import java.util.function.Supplier;
import rightlink.Client;
import rightlink.Key;
import rightlink.KeyRange;
import rightlink.Options;
import rightlink.RightlinkException;
import rightlink.Row;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;
import site.ycsb.workloads.CoreWorkload;

/**
 * YCSB over Rightlink's Java library.
 *
 * <p>Each field is a key of its own: TABLE, RECORD and FIELD with a zero byte after the first two. If a record were one
 * value, an update would have to read it first, and two updates of different fields could undo each other.
 *
 * <p>The property {@code rightlink.cluster} is the cluster's address, and {@code rightlink.clusterid} its id if the address has
 * none. {@code rightlink.tls} is a certificate's directory, and {@code rightlink.program} the program, if that is not on the path.
 */
public class Binding extends DB {
  private static Client client;

  private long fieldCount;

  /** YCSB makes a binding for each of its threads. They share one client. */
  @Override
  public void init() throws DBException {
    connect(getProperties());
    fieldCount = Long.parseLong(
        getProperties().getProperty(CoreWorkload.FIELD_COUNT_PROPERTY, CoreWorkload.FIELD_COUNT_PROPERTY_DEFAULT));
  }

  private static synchronized void connect(Properties properties) throws DBException {
    String address = properties.getProperty("rightlink.cluster", "127.0.0.1:7400");
    String id = properties.getProperty("rightlink.clusterid");
    String tls = properties.getProperty("rightlink.tls");
    Options options = Options.defaults().withProgram(Path.of(properties.getProperty("rightlink.program", "rightlink")));
    try {
      if (client == null) {
        client = Client.connect(id == null ? address : id + "@," + address, tls == null ? options : options.withTls(Path.of(tls)));
      }
    } catch (RightlinkException failure) {
      throw new DBException(failure);
    }
  }

  @Override
  public Status read(String table, String key, Set<String> fields, Map<String, ByteIterator> result) {
    return attempt(() -> {
      List<Row> rows = rowsOf(table, key);
      records(rows, fields).forEach(result::putAll);
      return rows.isEmpty() ? Status.NOT_FOUND : Status.OK;
    });
  }

  @Override
  public Status scan(
      String table, String start, int count, Set<String> fields, Vector<HashMap<String, ByteIterator>> result) {
    return attempt(() -> {
      result.addAll(records(client.scan(range(table + '\0' + start, table + '\1'), count * fieldCount).toList(), fields));
      return Status.OK;
    });
  }

  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    return update(table, key, values);
  }

  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    Map<Key, byte[]> records = new HashMap<>();
    values.forEach((field, value) -> records.put(Key.ofText(table + '\0' + key + '\0' + field), value.toArray()));
    return attempt(() -> {
      client.putMany(records);
      return Status.OK;
    });
  }

  @Override
  public Status delete(String table, String key) {
    return attempt(() -> {
      client.deleteMany(rowsOf(table, key).stream().map(Row::key).toList());
      return Status.OK;
    });
  }

  private static List<Row> rowsOf(String table, String key) {
    return client.scan(range(table + '\0' + key + '\0', table + '\0' + key + '\1')).toList();
  }

  private static KeyRange range(String start, String end) {
    return KeyRange.between(Key.ofText(start), Key.ofText(end));
  }

  /** With only the wanted fields, or all if that is null. */
  private static List<HashMap<String, ByteIterator>> records(List<Row> rows, Set<String> wanted) {
    Map<String, HashMap<String, ByteIterator>> records = new TreeMap<>();
    for (Row row : rows) {
      String[] parts = new String(row.key().toBytes(), UTF_8).split("\0");
      HashMap<String, ByteIterator> record = records.computeIfAbsent(parts[1], name -> new HashMap<>());
      if (wanted == null || wanted.contains(parts[2])) {
        record.put(parts[2], new ByteArrayByteIterator(row.value()));
      }
    }
    return new ArrayList<>(records.values());
  }

  private static Status attempt(Supplier<Status> operation) {
    try {
      return operation.get();
    } catch (RightlinkException failure) {
      System.err.println(failure.getMessage());
      return Status.ERROR;
    }
  }
}
