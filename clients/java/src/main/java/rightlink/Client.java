package rightlink;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A client of one Rightlink cluster, which threads may share. Keep one for the life of a program.
 *
 * <pre>{@code
 * try (Client client = Client.connect("3f9c2e71b04ad856@10.0.0.1:7400,10.0.0.2:7400")) {
 *   client.put(Key.of(17, Instant.now(), "1Z9"), "belt 4".getBytes(UTF_8));
 * }
 * }</pre>
 *
 * <p>It runs the {@code rightlink} program as a child process, which goes straight to each key's leader, and retries through
 * failures. So that program must be installed.
 *
 * <p>A call that fails throws a {@link RefusedException} if it has changed nothing, and an {@link OutcomeUnknownException} if it may
 * have. An interrupted call throws one of those too, and leaves the thread's flag set.
 */
public final class Client implements AutoCloseable {
  private final Connection connection;
  private final Calls calls;
  private final boolean isView;

  private Client(Connection connection, Calls calls, boolean isView) {
    this.connection = connection;
    this.calls = calls;
    this.isView = isView;
  }

  /** Starts a client with the default options. */
  public static Client connect(String address) {
    return connect(address, Options.defaults());
  }

  /**
   * Starts a client of the cluster at this address, as {@code rightlink init} printed it. It is no error if no machine answers just
   * now, since each call keeps trying until its timeout.
   */
  public static Client connect(String address, Options options) {
    return new Client(new Connection(address, options), new Calls(null, null), false);
  }

  /** Returns the same calls with futures. */
  public AsyncClient async() {
    return new AsyncClient(connection, calls);
  }

  /**
   * Returns a view whose every call is for the keys of that table. It asks a machine, so keep the view. Once the table has been
   * dropped, the view's calls are refused, even if the name is used again.
   */
  public Client table(String name) {
    return new Client(connection, connection.await(calls.table(name)), true);
  }

  /**
   * Returns a view whose lookups, scans, counts and exports read at the snapshot, and which does not write. They give the same
   * answers every time, or are refused.
   */
  public Client at(Snapshot snapshot) {
    return new Client(connection, calls.at(snapshot), true);
  }

  /** Returns the value of the latest write that was acknowledged before this call, or of a later one. */
  public Optional<byte[]> get(Key key) {
    return connection.await(calls.get(key));
  }

  /** Reads a record as {@link #get} does, together with its revision. */
  public Optional<Entry> lookup(Key key) {
    return connection.await(calls.lookup(key));
  }

  /** Returns the values in the order of the keys. */
  public List<Optional<byte[]>> getMany(Iterable<Key> keys) {
    return connection.await(calls.getMany(keys));
  }

  /** Returns the record's new revision once it is on two disks. It takes effect at most once. */
  public long put(Key key, byte[] value) {
    return connection.await(calls.put(key, value));
  }

  /** Stores the record only if its key meets the condition, and is otherwise refused. */
  public long putIf(Key key, byte[] value, Condition condition) {
    return connection.await(calls.putIf(key, value, condition));
  }

  /** Is much faster than one put at a time, but not atomic. An {@link IncompleteException} names the puts that failed. */
  public void putMany(Map<Key, byte[]> records) {
    connection.await(calls.putMany(records));
  }

  /** Succeeds whether or not the key had a record. */
  public void delete(Key key) {
    connection.await(calls.delete(key, null));
  }

  /** Removes the record only if it has this revision, and is otherwise refused. */
  public void deleteIf(Key key, long revision) {
    connection.await(calls.delete(key, Condition.revision(revision)));
  }

  /** Deletes each key. It is not atomic, and an {@link IncompleteException} names the deletes that failed. */
  public void deleteMany(Iterable<Key> keys) {
    connection.await(calls.deleteMany(keys));
  }

  /**
   * Removes the keys of a range that has an end, from left to right, in steps that each have the timeout. If it fails once some keys
   * are gone, an {@link OutcomeUnknownException} says how far it got.
   */
  public void deleteRange(KeyRange keys) {
    connection.await(calls.deleteRange(keys));
  }

  /**
   * Makes up to 1,000 steps all together, and returns the new revision of every record that was put. The table must have been created
   * with --atomic, and the keys must differ, but agree up to their first slash. If a condition fails, the refusal has its key.
   */
  public long atomic(List<Step> steps) {
    return connection.await(calls.atomic(steps));
  }

  /** Returns the records of a range in order, each at most once, with all that were acknowledged before it began. It is no snapshot. */
  public Results<Row> scan(KeyRange keys) {
    return scan(keys, Long.MAX_VALUE);
  }

  /** Returns the first records of a range, up to the limit. */
  public Results<Row> scan(KeyRange keys, long limit) {
    return scan(keys, limit, Filter.NONE);
  }

  /** Returns the first records of a range that pass the filter. */
  public Results<Row> scan(KeyRange keys, long limit, Filter filter) {
    return new Results<>(connection, calls.scan(keys, false, limit, filter));
  }

  /** Returns the last records of a range, greatest first, up to the limit. */
  public Results<Row> scanBackward(KeyRange keys, long limit) {
    return scanBackward(keys, limit, Filter.NONE);
  }

  /** Returns the last records of a range that pass the filter. */
  public Results<Row> scanBackward(KeyRange keys, long limit, Filter filter) {
    return new Results<>(connection, calls.scan(keys, true, limit, filter));
  }

  /** Returns the selected records as a scan does, but reads several ranges at once. */
  public Results<Row> export(Selection selection) {
    return new Results<>(connection, calls.export(selection));
  }

  /** Returns how many records an export would find. The machines count them, and send no values. */
  public long count(Selection selection) {
    return connection.await(calls.count(selection));
  }

  /** Counts each depot that has records. */
  public List<Count> countByDepot(Selection selection) {
    return connection.await(calls.countBy(selection, "depot"));
  }

  /** Counts each hour of each depot. */
  public List<Count> countByHour(Selection selection) {
    return connection.await(calls.countBy(selection, "hour"));
  }

  /**
   * Looks a parcel up in the cluster's parcel index. It waits up to the timeout for an answer that lacks nothing, and then returns
   * what it has, with a gap.
   */
  public Whereabouts where(String parcel) {
    return connection.await(calls.where(parcel));
  }

  /**
   * Looks up many parcels side by side, and returns their answers in the same order. Those may lack the scans of the last {@code
   * maxStaleness}. Allowing more than zero is cheaper, and needs no other range to be up.
   */
  public List<Whereabouts> whereMany(Iterable<String> parcels, Duration maxStaleness) {
    return connection.await(calls.whereMany(parcels, maxStaleness));
  }

  /** Returns the latest state of every key that was written or deleted after the feed's cursor, late uploads included. */
  public Results<Update> changes(Feed feed) {
    return new Results<>(connection, calls.changes(feed));
  }

  /**
   * Opens a snapshot of these keys, which is kept for so long unless it is released. It has every write that was acknowledged before
   * this call, and none that begins after it. No write waits for it.
   */
  public Snapshot openSnapshot(KeyRange keys, Duration keep) {
    return connection.await(calls.openSnapshot(keys, keep));
  }

  /** Keeps the snapshot for so long from now on, and returns whether it was still open. */
  public boolean keepSnapshot(Snapshot snapshot, Duration keep) {
    return connection.await(calls.keepSnapshot(snapshot, keep));
  }

  /** Frees the room that the snapshot's history takes, and returns whether it was still open. */
  public boolean releaseSnapshot(Snapshot snapshot) {
    return keepSnapshot(snapshot, Duration.ZERO);
  }

  /** Ends the calls of this client and of its views. A write that was under way has an unknown outcome. Closing a view does nothing. */
  @Override
  public void close() {
    if (!isView) {
      connection.close();
    }
  }
}
