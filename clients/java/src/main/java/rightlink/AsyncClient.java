package rightlink;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The calls of a {@link Client}, which describes them, with futures. Calls that are under way together take effect in any order.
 *
 * <p>A future is completed on {@link CompletableFuture}'s default executor. Cancelling it, or letting {@link
 * CompletableFuture#orTimeout} end it, gives the call up. A write then has an unknown outcome, but cannot replace one that the
 * client begins later.
 */
public final class AsyncClient {
  private final Connection connection;
  private final Calls calls;

  AsyncClient(Connection connection, Calls calls) {
    this.connection = connection;
    this.calls = calls;
  }

  public CompletableFuture<Optional<byte[]>> get(Key key) {
    return connection.submit(calls.get(key));
  }

  public CompletableFuture<Optional<Entry>> lookup(Key key) {
    return connection.submit(calls.lookup(key));
  }

  public CompletableFuture<List<Optional<byte[]>>> getMany(Iterable<Key> keys) {
    return connection.submit(calls.getMany(keys));
  }

  public CompletableFuture<Long> put(Key key, byte[] value) {
    return connection.submit(calls.put(key, value));
  }

  public CompletableFuture<Long> putIf(Key key, byte[] value, Condition condition) {
    return connection.submit(calls.putIf(key, value, condition));
  }

  public CompletableFuture<Void> putMany(Map<Key, byte[]> records) {
    return connection.submit(calls.putMany(records));
  }

  public CompletableFuture<Void> delete(Key key) {
    return connection.submit(calls.delete(key, null));
  }

  public CompletableFuture<Void> deleteIf(Key key, long revision) {
    return connection.submit(calls.delete(key, Condition.revision(revision)));
  }

  public CompletableFuture<Void> deleteMany(Iterable<Key> keys) {
    return connection.submit(calls.deleteMany(keys));
  }

  public CompletableFuture<Void> deleteRange(KeyRange keys) {
    return connection.submit(calls.deleteRange(keys));
  }

  public CompletableFuture<Long> atomic(List<Step> steps) {
    return connection.submit(calls.atomic(steps));
  }

  public CompletableFuture<Long> count(Selection selection) {
    return connection.submit(calls.count(selection));
  }

  public CompletableFuture<List<Count>> countByDepot(Selection selection) {
    return connection.submit(calls.countBy(selection, "depot"));
  }

  public CompletableFuture<List<Count>> countByHour(Selection selection) {
    return connection.submit(calls.countBy(selection, "hour"));
  }

  public CompletableFuture<Whereabouts> where(String parcel) {
    return connection.submit(calls.where(parcel));
  }

  public CompletableFuture<List<Whereabouts>> whereMany(Iterable<String> parcels, Duration maxStaleness) {
    return connection.submit(calls.whereMany(parcels, maxStaleness));
  }

  public CompletableFuture<Snapshot> openSnapshot(KeyRange keys, Duration keep) {
    return connection.submit(calls.openSnapshot(keys, keep));
  }

  public CompletableFuture<Boolean> keepSnapshot(Snapshot snapshot, Duration keep) {
    return connection.submit(calls.keepSnapshot(snapshot, keep));
  }
}
