package rightlink.ycsb;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import rightlink.store.v1.BatchRequest;
import rightlink.store.v1.Deadline;
import rightlink.store.v1.GetStampRequest;
import rightlink.store.v1.GetStampResponse;
import rightlink.store.v1.Operation;
import rightlink.store.v1.OperationResult;
import rightlink.store.v1.Row;
import rightlink.store.v1.ScanRequest;
import rightlink.store.v1.StoreGrpc;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;
import site.ycsb.workloads.CoreWorkload;

/**
 * YCSB over Rightlink's gRPC service, with nothing but the code that protoc makes. It never retries.
 * Each write has a deadline, so one that has failed cannot replace a later one.
 *
 * <p>Each field is a key of its own: TABLE, RECORD and FIELD with a zero byte after the first two. If a record were one
 * value, an update would have to read it first, and two updates of different fields could undo each other.
 *
 * <p>The property {@code rightlink.cluster} is the cluster's address. Every call names the id in it, or the property
 * {@code rightlink.clusterid}, or else the one that the machines of a trial all give at the start.
 */
public class Binding extends DB {
  private static final Map<String, ManagedChannel> CHANNELS = new ConcurrentHashMap<>();
  private static final AtomicInteger THREADS = new AtomicInteger();
  private static final Metadata.Key<String> CLUSTER_ID =
      Metadata.Key.of("rightlink-cluster-id", Metadata.ASCII_STRING_MARSHALLER);
  private static final long TIMEOUT_MS = 5_000;
  /** A write lapses this much before its call times out, in case the clocks differ. */
  private static final long MARGIN_MS = 250;
  private static final long STAMP_LIFE_MS = 60_000;
  private static String commonCluster;

  private StoreGrpc.StoreBlockingStub store;
  private long fieldCount;
  private GetStampResponse stamp;
  private long stampedAtNanos;

  /** YCSB makes a binding for each of its threads. They share one connection to each machine. */
  @Override
  public void init() throws DBException {
    String[] address = getProperties().getProperty("rightlink.cluster", "127.0.0.1:7400").split("@", 2);
    String[] machines = address[address.length - 1].split(",");
    String machine = machines[THREADS.getAndIncrement() % machines.length];
    String given = getProperties().getProperty("rightlink.clusterid", address.length == 2 ? address[0] : null);
    Metadata headers = new Metadata();
    headers.put(CLUSTER_ID, given != null ? given : commonCluster(machines));
    store = stub(machine).withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
    fieldCount = Long.parseLong(
        getProperties().getProperty(CoreWorkload.FIELD_COUNT_PROPERTY, CoreWorkload.FIELD_COUNT_PROPERTY_DEFAULT));
  }

  private static StoreGrpc.StoreBlockingStub stub(String machine) {
    return StoreGrpc.newBlockingStub(
        CHANNELS.computeIfAbsent(machine, address -> ManagedChannelBuilder.forTarget(address).usePlaintext().build()));
  }

  /** Returns the id of the one cluster that the machines are in. Only the first thread asks them. */
  private static synchronized String commonCluster(String[] machines) throws DBException {
    if (commonCluster == null) {
      Map<String, String> machineByCluster = new TreeMap<>();
      for (String machine : machines) {
        AtomicReference<Metadata> headers = new AtomicReference<>();
        try {
          stub(machine)
              .withInterceptors(MetadataUtils.newCaptureMetadataInterceptor(headers, new AtomicReference<>()))
              .withDeadlineAfter(10, TimeUnit.SECONDS)
              .getStamp(GetStampRequest.getDefaultInstance());
          machineByCluster.put(headers.get().get(CLUSTER_ID), machine);
        } catch (StatusRuntimeException error) {
          System.err.println(machine + " did not name its cluster: " + error.getMessage());
        }
      }
      if (machineByCluster.size() != 1) {
        throw new DBException("rightlink.cluster must lead to exactly one cluster, and leads to " + machineByCluster);
      }
      commonCluster = machineByCluster.keySet().iterator().next();
    }
    return commonCluster;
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
      result.addAll(records(rows(table + '\0' + start, table + '\1', count * fieldCount), fields));
      return Status.OK;
    });
  }

  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    return update(table, key, values);
  }

  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    BatchRequest.Builder batch = BatchRequest.newBuilder();
    values.forEach((field, value) -> batch.addOperationsBuilder().getPutBuilder()
        .setKey(ByteString.copyFromUtf8(table + '\0' + key + '\0' + field))
        .setValue(ByteString.copyFrom(value.toArray())));
    return attempt(() -> write(batch));
  }

  @Override
  public Status delete(String table, String key) {
    return attempt(() -> {
      BatchRequest.Builder batch = BatchRequest.newBuilder();
      rowsOf(table, key).forEach(row -> batch.addOperationsBuilder().getDeleteBuilder().setKey(row.getKey()));
      return write(batch);
    });
  }

  private Status write(BatchRequest.Builder batch) {
    if (batch.getOperationsCount() == 0) {
      return Status.OK;
    }
    Operation first = batch.getOperations(0);
    batch.setDeadline(deadline(first.hasPut() ? first.getPut().getKey() : first.getDelete().getKey()));
    long lapsesAtNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS);
    // A failure may mean that the stamp is from before a restart, so only a success keeps it.
    GetStampResponse used = stamp;
    stamp = null;
    boolean isKnown = false;
    try {
      List<OperationResult> results =
          store.withDeadlineAfter(TIMEOUT_MS, TimeUnit.MILLISECONDS).batch(batch.build()).getResultsList();
      isKnown = results.stream().allMatch(result -> !result.hasFailure() || result.getFailure().getRefused());
      for (OperationResult result : results) {
        if (result.hasFailure()) {
          return failed(result.getFailure().getMessage());
        }
      }
      stamp = used;
      return Status.OK;
    } finally {
      // A write in doubt may still land until its deadline, and the thread's next one must come after it.
      while (!isKnown && lapsesAtNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(lapsesAtNanos - System.nanoTime());
      }
    }
  }

  /** Returns the deadline of a write that begins now. */
  private Deadline deadline(ByteString key) {
    if (stamp == null || stampAgeMs() > STAMP_LIFE_MS) {
      stamp = store.withDeadlineAfter(TIMEOUT_MS, TimeUnit.MILLISECONDS)
          .getStamp(GetStampRequest.newBuilder().setKey(key).build());
      stampedAtNanos = System.nanoTime();
    }
    long notAfter = stamp.getStamp() + stampAgeMs() + TIMEOUT_MS - MARGIN_MS;
    return Deadline.newBuilder().setNotAfter(notAfter).setRun(stamp.getRun()).build();
  }

  private long stampAgeMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - stampedAtNanos);
  }

  private List<Row> rowsOf(String table, String key) {
    return rows(table + '\0' + key + '\0', table + '\0' + key + '\1', 0);
  }

  private List<Row> rows(String start, String end, long limit) {
    ScanRequest.Builder scan = ScanRequest.newBuilder().setLimit(limit);
    scan.setStart(ByteString.copyFromUtf8(start)).setEnd(ByteString.copyFromUtf8(end));
    List<Row> rows = new ArrayList<>();
    store.scan(scan.build()).forEachRemaining(page -> rows.addAll(page.getRowsList()));
    return rows;
  }

  /** With only the wanted fields, or all if that is null. */
  private static List<HashMap<String, ByteIterator>> records(List<Row> rows, Set<String> wanted) {
    Map<String, HashMap<String, ByteIterator>> records = new TreeMap<>();
    for (Row row : rows) {
      String[] parts = row.getKey().toStringUtf8().split("\0");
      HashMap<String, ByteIterator> record = records.computeIfAbsent(parts[1], name -> new HashMap<>());
      if (wanted == null || wanted.contains(parts[2])) {
        record.put(parts[2], new ByteArrayByteIterator(row.getValue().toByteArray()));
      }
    }
    return new ArrayList<>(records.values());
  }

  private static Status attempt(Supplier<Status> operation) {
    try {
      return operation.get();
    } catch (StatusRuntimeException error) {
      return failed(error.getMessage());
    }
  }

  private static Status failed(String message) {
    System.err.println(message);
    return Status.ERROR;
  }
}
