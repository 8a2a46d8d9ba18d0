package rightlink;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** The arguments and results of each call in one table, at any snapshot. crates/sidecar/src/calls.rs is the other side. */
final class Calls {
  private final byte[] table;
  private final String snapshot;

  Calls(byte[] table, String snapshot) {
    this.table = table;
    this.snapshot = snapshot;
  }

  Calls at(Snapshot snapshot) {
    return new Calls(table, snapshot.id());
  }

  Call<Calls> table(String name) {
    return read(request("table").text(name), answer -> new Calls(answer.bytes(), snapshot));
  }

  Call<Optional<byte[]>> get(Key key) {
    return read(request("get").key(key), answer -> answer.isEmpty() ? Optional.empty() : Optional.of(answer.bytes()));
  }

  Call<Optional<Entry>> lookup(Key key) {
    return read(request("get").key(key), answer -> answer.isEmpty() ? Optional.empty() : Optional.of(answer.entry(key)));
  }

  Call<List<Optional<byte[]>>> getMany(Iterable<Key> keys) {
    return read(request("get_many").keys(keys), answer -> answer.list(value -> Optional.ofNullable(value.bytes())));
  }

  Call<Long> put(Key key, byte[] value) {
    return write(request("put").key(key).bytes(value).condition(null), Fields::number);
  }

  Call<Long> putIf(Key key, byte[] value, Condition condition) {
    return write(request("put").key(key).bytes(value).condition(Objects.requireNonNull(condition)), Fields::number);
  }

  Call<Void> putMany(Map<Key, byte[]> records) {
    Message request = request("put_many");
    records.forEach((key, value) -> request.key(key).bytes(value));
    return write(request, Calls::throwIfAnyFailed);
  }

  Call<Void> delete(Key key, Condition condition) {
    return write(request("delete").key(key).condition(condition), answer -> null);
  }

  Call<Void> deleteMany(Iterable<Key> keys) {
    return write(request("delete_many").keys(keys), Calls::throwIfAnyFailed);
  }

  Call<Void> deleteRange(KeyRange keys) {
    if (keys.end().isEmpty()) {
      throw new IllegalArgumentException("a range to delete needs an end");
    }
    return write(request("delete_range").range(keys), answer -> null);
  }

  Call<Long> atomic(List<Step> steps) {
    Message request = request("atomic");
    steps.forEach(step -> step.writeTo(request));
    return write(request, Fields::number);
  }

  Call<List<Row>> scan(KeyRange keys, boolean isBackward, long limit, Filter filter) {
    if (limit < 0) {
      throw new IllegalArgumentException("the limit is negative");
    }
    return read(filter.writeTo(request("scan").range(keys).flag(isBackward).number(limit)), Fields::rows);
  }

  Call<List<Row>> export(Selection selection) {
    return read(selection.writeTo(request("export")), Fields::rows);
  }

  Call<Long> count(Selection selection) {
    return countBy(selection, "total").map(counts -> counts.stream().mapToLong(Count::records).sum());
  }

  Call<List<Count>> countBy(Selection selection, String grouping) {
    Message request = selection.writeTo(request("count")).text(grouping);
    return read(request, answer -> answer.list(count -> new Count(count.optionalNumber(), count.time(), count.number())));
  }

  Call<Whereabouts> where(String parcel) {
    return whereMany(List.of(parcel), Duration.ZERO).map(found -> found.get(0));
  }

  Call<List<Whereabouts>> whereMany(Iterable<String> parcels, Duration maxStaleness) {
    Message request = request("where").duration(maxStaleness);
    parcels.forEach(request::text);
    return read(request, answer -> answer.list(Whereabouts::read));
  }

  Call<List<Update>> changes(Feed feed) {
    return read(feed.writeTo(request("changes")), page -> List.of(new Update(page)));
  }

  Call<Snapshot> openSnapshot(KeyRange keys, Duration keep) {
    Message request = request("open_snapshot").range(keys).duration(keep);
    return read(request, answer -> new Snapshot(answer.text(), answer.number(), keys, answer.list(Fields::range)));
  }

  Call<Boolean> keepSnapshot(Snapshot snapshot, Duration keep) {
    return read(request("keep_snapshot").text(snapshot.id()).range(snapshot.keys()).duration(keep), answer -> answer.number() != 0);
  }

  private Message request(String name) {
    return new Message(name).leaveRoomForDeadline().optionalBytes(table).optionalText(snapshot);
  }

  private static <T> Call<T> read(Message request, Function<Fields, T> result) {
    return new Call<>(request, false, result);
  }

  private static <T> Call<T> write(Message request, Function<Fields, T> result) {
    return new Call<>(request, true, result);
  }

  private static Void throwIfAnyFailed(Fields answer) {
    var failures = new LinkedHashMap<Key, RightlinkException>();
    for (long left = answer.number(); left > 0; left--) {
      String kind = answer.text();
      String message = answer.text();
      Key key = answer.key();
      failures.put(key, RightlinkException.of(kind, message, key));
    }
    if (!failures.isEmpty()) {
      throw new IncompleteException(failures);
    }
    return null;
  }
}
