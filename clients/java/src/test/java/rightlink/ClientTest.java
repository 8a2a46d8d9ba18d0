package rightlink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.*;
import static rightlink.RefusedException.Reason.*;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** These need the cluster that tests/clients/test_libraries.py starts. */
class ClientTest {
  private static final Instant NOON = Instant.parse("2027-01-01T12:00:00.000001Z");
  private static final Options PATIENT = Options.defaults().withTimeout(Duration.ofMinutes(2));
  private static final String ADDRESS = System.getenv("RIGHTLINK_CLUSTER");

  private final Client client = Client.connect(ADDRESS, PATIENT);

  @AfterEach
  void close() {
    client.close();
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  private static RefusedException assertRefused(RefusedException.Reason reason, Executable call) {
    RefusedException refusal = assertThrows(RefusedException.class, call);
    assertEquals(reason, refusal.reason(), refusal.getMessage());
    return refusal;
  }

  /** Stores a scan a second at the depot, of many pages in all. */
  private List<Key> fill(long depot) {
    var records = new TreeMap<Key, byte[]>();
    IntStream.range(0, 5000).forEach(number -> records.put(Key.of(depot, NOON.plusSeconds(number), depot + "-" + number), new byte[500]));
    client.putMany(records);
    return List.copyOf(records.keySet());
  }

  private static void signalSidecars(String signal) throws Exception {
    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      outputOf(new ProcessBuilder("kill", "-" + signal, Long.toString(child.pid())));
    }
  }

  private static byte[] outputOf(ProcessBuilder command) throws Exception {
    Process process = command.start();
    byte[] output = process.getInputStream().readAllBytes();
    assertEquals(0, process.waitFor());
    return output;
  }

  /** A signal takes effect some time after it is sent, and each thread can answer a call until it has stopped. */
  private static void freezeSidecars() throws Exception {
    signalSidecars("STOP");
    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      var states = new ProcessBuilder("ps", "-L", "-o", "state=", "-p", Long.toString(child.pid()));
      while (!new String(outputOf(states), UTF_8).matches("(T\\s+)*")) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  void aKeyGivesItsFieldsBackUnlessItIsText() {
    Key key = Key.of(4294967295L, NOON, "1Zé");
    assertEquals(List.of(4294967295L, NOON, "1Zé"), List.of(key.depot(), key.time(), key.parcel()));
    assertTrue(KeyRange.depot(4294967295L).contains(key) && !KeyRange.depot(17).contains(key));
    assertFalse(Key.ofText("fleet/van1/é/position").isScan());
    assertThrows(IllegalStateException.class, () -> Key.bound(17, NOON).depot());
    assertThrows(IllegalArgumentException.class, () -> Key.of(17, Instant.EPOCH.minusNanos(1), "1Z"));
    assertThrows(IllegalArgumentException.class, () -> Key.bound(1L << 32));
  }

  @Test
  void writesHaveRevisionsAndConditions() {
    Key key = Key.of(201, NOON, "claim");
    assertTrue(client.get(key).isEmpty());
    long first = client.putIf(key, bytes(""), Condition.absent());
    assertArrayEquals(bytes(""), client.get(key).orElseThrow());
    assertEquals(Optional.of(key), assertRefused(CONDITION_FAILED, () -> client.putIf(key, bytes("x"), Condition.absent())).key());
    assertRefused(INVALID, () -> client.putIf(key, bytes("x"), Condition.revision(0)));
    long second = client.async().putIf(key, bytes("ann"), Condition.revision(first)).join();
    assertEquals(second, client.lookup(key).orElseThrow().revision());
    var failure = assertThrows(CompletionException.class, () -> client.async().deleteIf(key, first).join());
    assertEquals(CONDITION_FAILED, ((RefusedException) failure.getCause()).reason());
    client.deleteIf(key, second);
    assertTrue(client.lookup(key).isEmpty());
  }

  @Test
  void aBatchNamesOnlyTheWritesThatFailed() {
    Key good = Key.of(202, NOON, "good");
    Key large = Key.of(202, NOON, "large");
    var incomplete = assertThrows(IncompleteException.class, () -> client.putMany(Map.of(good, bytes("v"), large, new byte[70_000])));
    assertEquals(Set.of(large), incomplete.failures().keySet());
    assertEquals(List.of(false, true), client.getMany(List.of(large, good)).stream().map(Optional::isPresent).toList());
    client.deleteMany(List.of(good, large));
    assertEquals(0, client.count(Selection.all().depots(202)));
  }

  @Test
  void scansExportsAndCountsAgree() {
    List<Key> keys = fill(203);
    assertEquals(keys, client.scan(KeyRange.depot(203)).stream().map(Row::key).toList());
    assertEquals(List.of(keys.get(4999), keys.get(4998)), client.scanBackward(KeyRange.depot(203), 2).stream().map(Row::key).toList());
    assertEquals(List.of(), client.scan(KeyRange.depot(203), 0).toList());
    Selection some = Selection.all().depots(203).since(NOON.plusSeconds(3000)).until(NOON.plusSeconds(4000));
    assertEquals(keys.subList(3000, 4000), client.export(some.consistent()).stream().map(Row::key).toList());
    assertEquals(List.of(new Count(OptionalLong.of(203), Optional.empty(), 1000)), client.countByDepot(some));
    assertEquals(new Count(OptionalLong.of(203), Optional.of(Instant.parse("2027-01-01T13:00:00Z")), 400), client.countByHour(some).get(1));
    assertEquals(0, client.count(Selection.all().depots()));
    client.deleteRange(KeyRange.between(keys.get(10), Key.bound(204)));
    assertEquals(10, client.async().count(Selection.all().keys(KeyRange.depot(203))).join());
  }

  @Test
  void aFilterChoosesRecords() {
    List<Key> keys = fill(211);
    Filter filter = Filter.of("parcel ^= 211-499");
    Selection some = Selection.all().filter(filter).depots(211);
    assertEquals(keys.subList(4990, 5000), client.export(some).stream().skip(1).map(Row::key).toList());
    assertEquals(11, client.count(some));
    Row last = client.scanBackward(KeyRange.depot(211), 1, filter.keysOnly()).toList().get(0);
    assertEquals(List.of(keys.get(4999), 0), List.of(last.key(), last.value().length));
    assertRefused(INVALID, () -> client.count(some.filter(Filter.of("belt = 4"))));
  }

  @Test
  void resultsThatAreClosedEarlyDoNotPassForComplete() {
    fill(204);
    Results<Row> results = client.scan(KeyRange.depot(204));
    Iterator<Row> rows = results.iterator();
    rows.next();
    results.close();
    assertRefused(UNAVAILABLE, () -> rows.forEachRemaining(row -> {}));
  }

  @Test
  void aSnapshotKeepsWhatIsDeletedLater() {
    Key key = Key.of(205, NOON, "kept");
    client.put(key, bytes("then"));
    Snapshot snapshot = client.openSnapshot(KeyRange.depot(205), Duration.ofMinutes(10));
    client.delete(key);
    try (Client then = client.at(Snapshot.withId(snapshot.id()))) {
      assertArrayEquals(bytes("then"), then.get(key).orElseThrow());
      assertRefused(INVALID, () -> then.put(key, bytes("now")));
      assertTrue(client.releaseSnapshot(snapshot));
      assertRefused(SNAPSHOT_TOO_OLD, () -> then.get(key));
    }
    assertTrue(client.get(key).isEmpty());
  }

  @Test
  void anAtomicWriteIsWholeAndStaysInItsTable() {
    assertRefused(NO_SUCH_TABLE, () -> client.table("none"));
    Client moves = client.table("moves");
    Key from = Key.ofText("java/from");
    Key to = Key.ofText("java/to");
    long revision = moves.put(from, bytes("1Z"));
    List<Step> move = List.of(Step.delete(from).onlyIf(Condition.revision(revision)), Step.put(to, bytes("1Z")));
    assertEquals(moves.atomic(move), moves.lookup(to).orElseThrow().revision());
    assertEquals(Optional.of(from), assertRefused(CONDITION_FAILED, () -> moves.atomic(move)).key());
    assertTrue(moves.get(from).isEmpty() && client.get(to).isEmpty());
  }

  @Test
  void parcelsAreFoundAtAllDepots() {
    List<Key> keys = List.of(Key.of(207, NOON, "java"), Key.of(206, NOON.plusSeconds(1), "java"));
    keys.forEach(key -> client.put(key, bytes("belt")));
    assertEquals(keys, client.where("java").scans().stream().map(Row::key).toList());
    List<Whereabouts> found = client.whereMany(List.of("nowhere", "java"), Duration.ofHours(1));
    assertTrue(found.get(0).scans().isEmpty() && found.get(1).gap().isEmpty() && found.get(1).staleness().isPresent());
  }

  @Test
  void aFeedGoesOnFromItsCursor() {
    List<Key> keys = fill(208);
    List<Update> first = client.changes(Feed.ofDepots(208)).toList();
    assertEquals(keys, first.stream().flatMap(update -> update.entries().stream()).map(Row::key).sorted().distinct().toList());
    Update last = first.get(first.size() - 1);
    assertTrue(last.completeTo().isPresent() && last.heldBack().isEmpty());
    client.delete(keys.get(7));
    try (Stream<Update> updates = client.changes(Feed.ofDepots(208).after(last.cursor()).following()).stream()) {
      assertEquals(List.of(keys.get(7)), updates.map(Update::deleted).filter(deleted -> !deleted.isEmpty()).findFirst().orElseThrow());
    }
  }

  @Test
  void aWriteThatIsGivenUpIsUnknownAndReplacesNoLaterOne() throws Exception {
    Key key = Key.of(209, NOON, "late");
    freezeSidecars();
    Thread.currentThread().interrupt();
    assertThrows(OutcomeUnknownException.class, () -> client.put(key, bytes("interrupted")));
    assertTrue(Thread.interrupted());
    assertTrue(client.async().put(key, bytes("cancelled")).cancel(true));
    CompletableFuture<Long> last = client.async().put(key, bytes("last"));
    signalSidecars("CONT");
    assertEquals(last.join(), client.lookup(key).orElseThrow().revision());
  }

  @Test
  void theClientOutlastsSignalsAndTheDeathOfItsSidecar() throws Exception {
    Client moves = client.table("moves");
    Key key = Key.ofText("java/kept");
    signalSidecars("TERM");
    signalSidecars("INT");
    moves.put(key, bytes("kept"));
    freezeSidecars();
    CompletableFuture<Long> write = moves.async().put(key, bytes("lost"));
    signalSidecars("KILL");
    assertInstanceOf(OutcomeUnknownException.class, assertThrows(CompletionException.class, write::join).getCause());
    assertArrayEquals(bytes("kept"), moves.get(key).orElseThrow());
    // A write of the dead sidecar could still be on its way, so the new one's must wait.
    assertThrows(TimeoutException.class, () -> moves.async().put(key, bytes("early")).get(300, TimeUnit.MILLISECONDS));
    client.close();
    assertRefused(UNAVAILABLE, () -> moves.put(key, bytes("closed")));
    assertEquals(0, ProcessHandle.current().children().count());
  }

  @Test
  void aFrozenSidecarIsReplaced() throws Exception {
    client.close();
    try (Client brief = Client.connect(ADDRESS)) {
      ProcessHandle sidecar = ProcessHandle.current().children().findFirst().orElseThrow();
      for (int trial = 0; trial < 3; trial++) {
        Key key = Key.ofText("frozen-" + trial);
        freezeSidecars();
        try {
          brief.put(key, bytes(""));
        } catch (OutcomeUnknownException expected) {
          assertTrue(brief.get(key).isEmpty());
          assertFalse(sidecar.isAlive());
          return;
        }
        // If the same process has answered, something has woken it, and the trial shows nothing.
        assertTrue(sidecar.isAlive(), "another sidecar has made the write");
      }
      fail("the sidecar does not stay frozen");
    }
  }

  @Test
  void badSettingsAreExplained() {
    assertRefused(INVALID, () -> Client.connect("ab@"));
    assertRefused(INVALID, () -> Client.connect(ADDRESS, PATIENT.withTls(Path.of("/no/such/directory"))));
    var missing = assertRefused(UNAVAILABLE, () -> Client.connect(ADDRESS, PATIENT.withProgram(Path.of("/no/such/program"))));
    assertTrue(missing.getMessage().contains("Install `rightlink`"));
  }
}
